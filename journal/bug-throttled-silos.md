# Silos with just enough CPU time fell behind

**Found by:** the project's [main benchmark](slow-silos.md#a-silo-with-just-enough-cpu-time-falls-behind).

**How it showed:** With five of 120 silos held to 1.2 times their mean CPU use, 29 to 43% of the answers were complete.

**Cause, in part:** A stop during a log write looked like a slow disk, and moved batches to threads, which cost more.

**Fix:** A write of up to 0.25 s counts for at most the median of the last 16.

**Result:** Three of 15 silos were throttled so, on a machine with a load of about 30 on 32 cores, in three alternating pairs of runs at 200 or 400 queries/s, two of them with jitter.
The three silos with the most slow writes ran 90 to 97% of their groups on the event loop before, and 99% after. Every answer was complete in all six runs, so **they do not show that the failure is fixed.**
It needs the original run on an idle machine.

**Cost:** A disk that becomes slower than 20 ms, but not than 0.25 s, blocks the event loop for nine writes instead of one.

**Still open:** A stop of over 0.25 s looks like a slow disk. A quota also forfeits what a period leaves unused, and merges draw on it.

**Tests:** `test_stops_of_a_cpu_quota_are_no_slow_disk` and the expected failure `test_stop_of_several_quota_periods_is_no_slow_disk`, in `tests/silo/test_inline_budget.py`.
