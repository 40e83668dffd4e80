# Open: a group heading marks nothing

**Found by:** an independent, model-written test of the importers' fixes.

**How it showed:** `Restricted` is merged above the columns `Legal` and `HR`. A row with Y under one of them is searched.

**Cause:** A heading of the row above only fills an empty cell of the header.

**Fix:** None yet.

**Cost:** Such columns must be renamed, or one of them mapped with `--column is_restricted=`.

**Test:** `test_group_heading_marks_the_rows_of_its_columns` in `tests/importers/test_marking_spellings.py`, expected to fail.
