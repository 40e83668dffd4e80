# A fault's backlog was taken for a burst, and a burst near an outage was not

**Found by:** the routing simulation and the independent check.

**How it showed:** In the simulation, calls ended after 3.5 s. In the independent check's `bursts`, 229 calls were wrongly `overloaded`.

**Cause:** Any 64 pending calls were a burst, unless there had been an outage within 5 s. That the exception caused the 229 is inferred from a test on the scheduler.

**Fix:** [A backlog starts only with calls that were started together](../true-refusals.md#bursts), and the exception is deleted. `bursts` then passed, in one run.

**Cost:** A backlog that took a second to build up was shed, until [a later fix](gradual-backlog-is-shed.md).

**Test:** `test_backlog_that_faults_cause_extends_no_deadline` in `tests/client/test_simulation.py`; `test_burst_waits_although_an_outage_has_just_ended` in `tests/client/test_window.py`.
