# Debezium's older changes replaced a newer read of their table

**Found by:** a model-written test of [the fix for the opposite order](debezium-read-outranks-later-change.md)

**How it showed:** January's events were imported after February's new read. An update restored replaced text, and a deletion removed a live record. Importing the read again changed nothing. Release 0.5.0 skipped both events.

**Cause:** Every streamed change that the read had not replaced in this silo counted as later than the read.

**Fix:** A change does not follow a read if its `source.ts_ms` is more than a day earlier, or if its position in MySQL's log is lower. The day covers a long snapshot and the server's time zone.

**Limit:** PostgreSQL's events show neither a commit's position nor the snapshot's start. So a change from the day before a read still replaces it, if it is first imported afterwards. So does any older one in flattened events that lack `__source_ts_ms`, or that are not JSON.

**Cost:** About 18 bytes for each record of an event. The events in the tests are model-written, and no connector was run.

**Test:** `tests/ingest/test_table_reads.py::test_change_from_days_before_a_read_is_skipped`, `test_change_from_just_before_a_read_is_skipped`
