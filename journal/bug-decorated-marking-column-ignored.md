# A marking column with a prefix or suffix marked nothing

**Found by:** an independent, model-written test of disks and files.

**How it showed:** Rows under `Restricted (Yes/No)`, `SAR_Filed__c` or `u_restricted` were quoted.

**Cause:** A name had to match a pattern whole.

**Fix:** Usual decorations are ignored. Any other name that mentions a marking, and no account or party, marks a row by a plain "yes", so an unknown
decoration fails closed.

**Cost:** A column such as `Prior SAR` now makes its flagged rows SARs.

**Test:** `test_every_spelling_of_a_column_marks_its_record` in `tests/importers/test_marking_spellings.py`.
