# Of two keyless rows that differed only in a birth date or a city, the last one hid the first

**Found by:** a model-written review of the changes for 0.6.0, on separate processes

**How it showed:** A question with the first row's birth date or city found no holder. Release 0.5.0 listed it.

**Cause:** Qualifiers are no part of a derived ID, so both rows are one record, which had the last row's.

**Fix:** A qualifier on which such rows disagree is not searched, and the latest inferred date is kept. The result does not depend on the order, so a recovery reproduces it. New IDs lost: they would undo retractions.

**Cost:** A corrected birth date in a keyless table is not compared [until a snapshot](snapshot-erases-corrected-birth-date.md). A date filter that admits only an earlier row's date misses the record.

**Test:** `tests/ingest/test_searched_columns.py`
