# A longer round trip failed calls that waited for all silos

**Found by:** an independent, model-written test of the [second fix for slow links](bug-slow-link-refuses-burst.md), which caused it.

**How it showed:** After a client's round trip rose to 0.8 s, 16 of 20 `wait_for_all` calls were refused after 3.3 s.

**Cause:** The lasting delay counted as a backlog, and the aggregator's time then omitted the delay of both directions.

**Fix:** The largest single rise is no backlog, and the aggregator's time omits only what the deadline gains. A delay that rises gradually still counts as a backlog, so such calls are answered after more than 3 s.

**Test:** `test_lasting_rise_of_latency_is_no_backlog` in `tests/client/test_slow_link.py`.
