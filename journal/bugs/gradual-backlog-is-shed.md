# A backlog that took a second to build up was shed

**Found by:** a review of [an earlier fix](fault-backlog-taken-for-burst.md).

**How it showed:** Of 1,000 plain calls that were started at 50 in every 50 ms, those beyond the window became `overloaded`. 0.5.0 had let them wait.

**Cause:** Only over 64 calls within one tick started a backlog.

**Fix:** So does a second with over 64 calls more than twice the lesser count of the two seconds before it. A fault changes no arrivals, so it still causes none.

**Cost:** A client's first two seconds count as a surge, and so does the onset of an overload. As in 0.5.0, such calls wait only while their number stops growing.

**Test:** `test_backlog_that_builds_up_over_a_second_waits` in `tests/client/test_window.py`.
