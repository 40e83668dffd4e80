# An empty archive passed for a complete snapshot

**Found by:** a model-written test of this release

**How it showed:** A ZIP file without members deleted its 40 records with exit code 0. So did one empty directory among several, a mailbox of 0 bytes, and a workbook without cells.

**Cause:** Only the readers of lines checked for an empty input, and the client checked all paths together.

**Fix:** Each of them is rejected in a snapshot, which then deletes nothing.

**Cost:** A snapshot must omit an empty mailbox file, and reads the first row of a workbook once more.

**Test:** `test_snapshot_rejects_an_empty_container` in `tests/ingest/test_snapshots.py`, `tests/importers/test_commands.py`
