# A running standby did not notice a log that its disk had altered

**Found by:** the project's own list of what remained.

**How it showed:** A takeover before the next catch-up would have lacked the damaged records.

**Cause:** Between catch-ups, only each file's inode, size and change time were checked.

**Fix:** Each second, the two processes compare the digests of the next 4 MiB of their logs, read past the page cache. The active one sends the intact records of a range that differs.
Ending the session was rejected: damage of the active machine's copy would end every session.

**Cost:** On each machine, 3 to 4 ms of CPU and 7 to 9 ms in all for a full range (medians of three runs), which an import can wait for. A round takes a second for each file and each further 4 MiB, and damage stays for up to one round.

**Test:** `test_log_that_the_disk_alters_without_a_write_is_repaired` in `tests/silo/test_standby_catch_up.py`.
