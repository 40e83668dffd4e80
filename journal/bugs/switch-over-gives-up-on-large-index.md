# `switch-over` failed after 300 s while the standby built its index

**Found by:** following the guide to change `[disclosure]` on a pair with 2M documents.

**How it showed:** The command failed twice with `out_of_sync`, and succeeded the third time. The old rules applied meanwhile.

**Cause:** Its wait for the index had the timeout of a takeover.

**Fix:** It waits for as long as the standby reports that it is preparing, and says so.

**Cost:** None.

**Test:** `test_switch_over_waits_for_an_index_that_takes_hours` in `tests/silo/test_standby_catch_up.py`.
