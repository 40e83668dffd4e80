# A paused coordinator failed calls that waited for all silos

**Found by:** an independent, model-written test of the core.

**How it showed:** With one silo paused and then one of two coordinators, 38 and 84 of 240 `wait_for_all` and `wait_for_missed` calls were `unavailable`.

**Cause:** A waiting call expected no message for 2.5 s. The client's one ping a second found the pause too late for another attempt.

**Fix:** A coordinator sends heartbeats while such a request waits, and the client leaves it after 0.4 s without one. A response that is 0.1 s later than the longest wait is also asked for elsewhere.

**Failed attempt:** That alone left 3 of 240 refused. The other coordinator's mean round trip still held its own earlier pause, and was subtracted from the aggregator's time, which left none. An urgent call now subtracts the minimum.

**Cost:** Up to 7 reports a second for each waiting client. A response that is only late causes a second search, which is not charged.

**Still open:** A pause in the last 0.4 s of the wait leaves the next attempt about 0.12 s for a quorum, and as long to save. A distant or busy service can need more: one run on a machine with a load of 46 on 32 cores refused 1 of 240.
More time needs a shorter wait for silos, or a deadline beyond 3 s.

**Tests:** `test_waiting_call_leaves_a_paused_coordinator_in_time` and the expected failure `test_failover_at_the_end_of_a_wait_has_time_for_a_quorum_of_200_ms`, in `tests/client/test_late_faults.py`.
