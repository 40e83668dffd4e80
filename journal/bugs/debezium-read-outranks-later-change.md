# Debezium's initial read of a table outranked later changes

**Found by:** a model-written test of the connectors

**How it showed:** An update, a restriction and a deletion were skipped as `superseded`, with exit code 0.

**Cause:** A read's position was taken for its row's version. In PostgreSQL, a transaction that is open at the read has lower positions. In MySQL, a read has the time at which it ran, in the server's zone.

**Fix:** A streamed change follows a stored read, unless that read has replaced it or a later one. The record remembers the read, so that its repetition is skipped.
Reads without a version lost, because a second read would be rejected. A kind of version for reads lost, because a repeated file would undo the later changes.

**Cost:** A change that is first imported after a later read [may replace it](late-change-replaces-read.md). Reads that 0.5.0 stored are not known as such, so import a snapshot. The events in the tests are model-written, and no connector was run.

**Test:** `tests/ingest/test_table_reads.py`
