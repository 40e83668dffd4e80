# A process whose disk had vanished declared a standby without its last releases in sync

**Found by:** the standby's `moved_disk` test, once, on an overloaded machine.

**How it showed:** After the takeover, `export-log` reported a file with 36 of its 42 records. A thread of the same seconds would have been missing without a notice.

**Cause:** The standby had timed out just before the fault, so six releases went without it. The catch-up then listed the logs of an empty data directory, found nothing to send, and granted the ticket.
The records were only in the old machine's copy of the logs, which it reads when it is active.

**Fix:** If the disk's ticket file is gone after the catch-up of the logs, the process also sends the releases and threads of that copy. Withholding the ticket was rejected, since the member would then stay on a machine without a disk.

**Cost:** Such a catch-up decrypts the copies of this boot's release files, and of those that the standby lacks, including archived ones. The standby stores each thread's events twice.

**Test:** `test_process_whose_disk_vanishes_gives_its_late_standby_every_log` in `tests/cluster/test_standby_state.py`.
