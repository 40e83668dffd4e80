# A snapshot erased the corrected birth date of a row without a key

**Found by:** a model-written test of this release

**How it showed:** The import said `1 updated`, but the holder stayed a possible match without the date, and the wrong date was no longer ruled out. A corrected date column kept both dates.

**Cause:** [Rows with one ID are merged](keyless-rows-rule-each-other-out.md), and a snapshot's row was also merged with the stored one.

**Fix:** A snapshot merges only its own rows (`ingest/merged_rows.py`), and each of them gets the result before the commit, so a repeated snapshot changes nothing.
Letting an ID's first row replace the record would rewrite it in every snapshot, and lose a row that an earlier batch had found unchanged.

**Cost:** 8 bytes for each row without a key, and a dictionary entry for each changed one. An unchanged snapshot of 4,000 such rows took 0.028 to 0.037 CPU seconds without the row cache, against 0.020 to 0.033.
Other modes still merge with the stored record, because their row may be another customer's.

**Test:** `tests/ingest/test_searched_columns.py::test_snapshot_corrects_a_row_without_a_key`, and the test after it
