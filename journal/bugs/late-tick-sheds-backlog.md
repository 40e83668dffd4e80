# A client refused some calls of a burst if its tick was late

**Found by:** CI, at a load average of 70: `test_burst_of_concurrent_calls_is_answered`.

**How it showed:** with the client and the service on one CPU beside five busy loops, 13 to 16 of 2,000 gathered calls failed as `overloaded`, in 2 of 14 bursts.

**Cause:** only a tick found out which calls belong to a backlog, a second after their start. A busy event loop handled answers first. Each freed a slot, and the call that got it was 1.5 s old and in no backlog yet, so it was shed.

**Fix:** the calls that are due are measured before any of them is judged. Ten such bursts then had no refusal.

**Cost:** not measured. It is one more look at a queue for each call that has waited.

**Test:** `tests/client/test_window.py::test_backlog_waits_although_answers_precede_a_late_tick`.
