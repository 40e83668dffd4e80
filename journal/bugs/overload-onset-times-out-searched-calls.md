# At the onset of an overload, searched calls timed out and a light member was refused

**Found by:** the project's `overload_service` scenario, in 3 of 3 runs.

**How it showed:** 35 to 102 calls of the first 2.3 s were `unavailable`, and a light member's list of accounts was `overloaded`.

**Cause:** A trace of every attempt, with 20 silos and the service on one CPU, showed four.

| Cause | Fix |
|---|---|
| Each of a member's many clients took its calls for light, and tried each at three roots before it slowed down. Attempts rose to 2.4 times the calls, and reading them starved the searches. | A client's third refusal by a root ends the priority of all its calls, also of those in flight. Attempts then stayed near the number of calls. |
| A request waited up to 1.1 s at its coordinator, which its timeout omitted | The coordinator puts that time into a byte of its request ID, which 0.5.0 leaves at 0 and does not read |
| A root sent a query that had time for its quorum, but not for a save of up to 1.3 s. Clients sent repeats and hedges with 0.4 s left, whose refusal came too late. | In an overload, and after a wait of 0.4 s, a root also requires the time for transit and for the save. A client that the service sheds repeats nothing with under 1.4 s. |
| Fair queuing by cost serves a costly query last, and sheds it first | A costly query of a member that sends little has a small class of its own |

**Failed attempts:** A fixed allowance of 0.7 s for transit refused a light investigator beside a bulk backlog, in the simulation. An allowance of ten times the loop's lag left 311 other refusals in a real run. In that run, refusals by a coordinator also counted toward the three, and the light member lost four calls. A coordinator cannot tell members apart, so its refusals no longer count.

These are all runs of `overload_service` with 20 silos of 2,000 documents, the service on one CPU and the clients on four. The machine's load average was 30 to 180 on 32 CPUs, and the service's capacity varied up to twofold within a run. Rows marked * had the CPU that also handles the disk's interrupts.

| Code | Sustained; answered in the overload, a second | Other refusals | Light member's refusals | Result |
|---|---|---|---|---|
| `a7637dd8` | 274; 276 | **102** | **2** | Failed |
| Without the coordinator's byte * | 196; 212 | 0 | 0 | Passed |
| The same * | 274; **222** | **311** | **4** | Failed |
| The same, with costly questions * | 192; 208 | 0 | 0 | Passed |
| The fix * | 196; 344 | **1**, after 8 s | 0 | Failed, also by 14 refusals after the overload |
| The fix * | 100; 255 | **13**, when capacity halved after 16 s | 0 | Failed |
| The fix | 384; 462 | 0 | 0 | Passed |
| The fix | 384; **310** | 0 | 0 | Failed by its throughput, with a limit of 346 |
| The fix | 384; **338** | 0 | 0 | The same |

No run of the fix had another refusal at the onset of that phase, but the last one's ramp had 26, at 538 a second. **Two runs missed the throughput.** The one run of `a7637dd8` had a lower limit, so these runs cannot tell a cost of the fix from the machine's noise. The onset still answers about a third fewer calls for 3 s, since refusals share the service's one CPU.

**Cost:** A call that has waited at a saturated root is refused up to 0.4 s sooner. A light call's third refusal slows its client's other calls for 2.8 s.

**What remains:** No rule can foresee a sudden loss of CPU time after a query has left, so such a call is still `unavailable`.

**Test:** `test_overload_searches_no_query_that_lacks_time_for_its_transit_and_save` and its neighbours in `tests/aggregator/test_admission.py`, the last three tests of `tests/client/test_refusals.py`, and `test_request_tells_its_aggregator_how_long_it_was_in_transit` in `tests/client/test_health.py`.
