# Retracting a deleted record left its stored copies searchable

**Found by:** a model-written test of this release

**How it showed:** A snapshot or `silo delete` removed `CASE-7`, and `silo retract` then exited with 0. Its copy in a table without a key was still quoted, as in 9 of 28 pairs of forms. Retracting first removed it.

**Cause:** A live record was looked up by two copy keys, and its tombstone kept one. A tombstone of 0.5.0 has none, and only a file's was compared with other files.

**Fix:** A tombstone keeps every key by which its record was looked up, and the text key by which it is itself a copy with other columns, for `export-log`.
One of 0.5.0 is compared with each record without a key, and that of a row without a key with every record.
Its keyed hashes cannot give a copy key, and a comparison during the upgrade would miss the copies that arrive later.

**Cost:** That comparison takes 20 to 28 µs for each record of 450 bytes. By extrapolation, above 2M such records the command times out after 60 s, while the silo completes it.
`export-log` also covers a deleted row with the same number and words but other field values. See also [the other costs](retraction-misses-copy-with-other-columns.md).

**Test:** `tests/ingest/test_copy_forms.py`, and `copy_forms.py` in the model test. By hand, 56 pairs that 0.5.0 itself had stored and deleted were right after the upgrade.
