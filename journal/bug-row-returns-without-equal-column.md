# Open: a retracted row returns without one of two text columns

**Found by:** the model that fixed `retracted_record_returns`, by reading the code.

**How it showed:** A row without an ID is retracted from a table with `Description` and `Comments`. A later export lacks `Comments`, or has another
comment, and the row is searched again.

**Cause:** The ID and the text key cover both columns, and the stored text does not show where the first ends.

**Fix:** None yet.

**Not chosen:** Blocking the first column alone: it would also block every distinct row with the same short description and date.

**Cost:** Give such a table an ID column.

**Test:** `test_retracted_row_does_not_return_without_a_column_of_equal_priority` in `tests/silo/test_record_identity.py`, expected to fail.
