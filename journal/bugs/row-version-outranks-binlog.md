# A row's counter or time outranked MySQL's binlog position

**Found by:** a model-written test of this release

**How it showed:** A row that was deleted and inserted again with its counter at 0 stayed deleted. An update that set `updated_at` back was skipped with its restriction.

**Cause:** The position was only a suffix of a time version, and the time of the event had the lowest priority.

**Fix:** The row keeps its own version, which orders it with exports and with what 0.5.0 stored. Its provenance has the time and position of the event, which order two events.
The time of the event as the version lost: it has no order with stored counters, so their markings could never be lifted, and an `updated_at` in a zone east of UTC would skip hours of changes. A suffix on the counter lost, because the version is in the digest, so no export could restore a lost disk.

**Cost:** 29 bytes for each such record, and a repeated event is compared with its stored record. In the CPU time of the main process on 4 loaded cores (medians of 3), 20,000 events take 2.3 s instead of 1.9 s, and their repetition 2.6 s instead of 1.4 s. 100 events take under 0.04 s, as before. The first event of a record that only an export or 0.5.0 supplied is ordered by the version of the row. For an hour after a row's last event, a reset of the same server's log hides its changes, now also if it has a counter. No connector was run.

**Test:** `tests/ingest/test_binlog_order.py`
