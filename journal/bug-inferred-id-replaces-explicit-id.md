# Open: an inferred ID replaces a record that has an explicit one

**Found by:** the model that fixed `records_of_one_command_overwritten`, by reading the code.

**How it showed:** `Call ID` 7 replaces the record that a column `ID` stored as 7, or that an earlier release stored, with exit code 0.

**Cause:** Only an inferred column's name is stored, so the silo takes the call for a correction.

**Fix:** None yet.

**Not chosen:** Refusing it: every correction of a record from before 0.4.0 would be refused too.

**Cost:** The earlier record is lost until it is imported again.

**Test:** `test_inferred_id_replaces_no_record_with_an_explicit_id` in `tests/silo/test_record_identity.py`, expected to fail.
