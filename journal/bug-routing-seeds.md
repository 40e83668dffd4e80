# Rare wrongful refusals in the routing simulation

**Found by:** runs of `verification.routing` with unused seeds. Each refused one or two calls. The simulation itself is unchanged.

| Seed | Cause | Fix |
|---|---|---|
| `faults` 4001987 | The fourth attempt went to an aggregator that was cut off, but still `READY` | A retry avoids one whose oldest request is 0.1 s older than the median's |
| `faults` 5000537 | A report of 3.4 s ago sent the call to an aggregator that the newest showed as `CONGESTED`. A request that the model had never answered there hid the call's loss. | A first attempt also ranks by the newest report |
| `overload` 930381 | The first calls of 120 heavy investigators waited for their connections, kept their priority, and displaced a light call twice | Priority is judged when a call is sent |
| `lost_batches` 6000088 | After two losses and one `overloaded`, the call waited 1.3 s, because the failover had congested the only other aggregator | A call that lost an attempt is retried there |
| `outage` 1500775, which the first three fixes broke again | A call that had lost three attempts said `overloaded`, since the outage's backlog was congestion | It does not if one of its aggregators was `DOWN` |

The first three fixes were not tried apart. **The first run of 2,000 unused seeds after them (from 6,000,000) had one failure,** 6000088, which also fails without them.
After its fix, the first run of another 2,000 (from 7,000,000) had none. The earlier code failed about one seed in 2,000, so these samples cannot show a lower rate.

**Still open:** The first run of a third 2,000 (from 9,000,000) had three failures. Each refuses the same calls in `9de34c4`. None has had an attempt at a fix.

| Seed | Trace |
|---|---|
| `slow_silos` 9001152 | The backlog of a quorum's 1.5 s pause kept four calls queued for 1.2 s, and their batch then met a second pause of 1.1 s |
| `slow_silos` 9001272 | A batch met a pause of 1.5 s, and had no result by its deadline. The model resumes paused batches in no fixed order, which may be the cause. |
| `lost_batches` 9001248 | Three attempts met a killed aggregator, a killed coordinator and an aggregator that was cut off. The fourth never reached its aggregator, and no fifth is sent. |

**Cost:** In overload, a call that lost an attempt can be refused by two aggregators instead of one.

**Tests:** `test_requirements_hold_in_runs_that_once_failed` and the expected failure `test_requirements_hold_when_faults_coincide`, in `tests/client/test_simulation.py`.
