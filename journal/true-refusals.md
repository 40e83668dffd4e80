# True refusals

## Problem

A refusal's code carried three facts: whether to retry, whether silos searched, and whether load was the cause. So `overloaded` calls were charged, failed saves were searched seven times, and shedding counted as success.

## Decision

`Refusal` has two more fields, which 0.5.0 ignores. One function marks every refusal of a query that was sent.

| What happened | The root sends | The client | Its caller gets |
|---|---|---|---|
| Dropped from a queue | `overloaded` | Shrinks its window, and may hold the call | `overloaded`, if no attempt was searched |
| Silos shed it, or acknowledged and were late | `quorum_not_met`, `was_searched`, `lacks_capacity` | The same, and counts a search | `unavailable` |
| Silos were silent | `quorum_not_met`, `was_searched` | Asks another root | `quorum_not_met` |
| The save failed | `unavailable`, `was_searched` | The same | `unavailable` |
| No response | | Counts a search | `unavailable` |

Rejected by reasoning:

- A new code. Programs retry after `overloaded` and `unavailable`, and would not after that one.
- `unavailable` from the root for late silos. A client of 0.5.0 counts no search for it, and would repeat the call up to seven times.
- A refund. The passages have left the silo.

An honest code does not help the caller who was charged, so late calls are now refused before they are sent. With 300 cold clients at 1,500 calls/s against 20 silos on one CPU, most of the unanswered attempts had left in the last 0.8 s of their call.
A busy service now gets no first attempt with under 0.9 s. With a limit of 1.2 s, `unavailable` fell from 1,155 to 423 of 9,000 calls, in one run each on a busy machine.

## Bursts

**Deleting burst detection failed.** Only declared calls then wait. A `gather` of 5,000 plain calls, which the manual supports, had 3,476 and 3,833 refused against 20 silos, and none with detection.
`is_bulk` is no equal replacement, since bulk calls get half of a member's limits. Letting all plain calls wait would break the 3 s of an open-loop overload. Both programs look alike at first, so a client that serves both must read the later arrivals.

What changed is the evidence. A backlog was any 64 pending calls, which a fault also causes, so none counted near an outage. It now starts only with over 64 calls between two ticks of 50 ms, which is what `gather` and a task group do. It lasts while that many are pending. [A surge over a second](bugs/gradual-backlog-is-shed.md) now starts one too.
A caller that saturates its own event loop delays the ticks, and so can still get results after 3 s.

In 330 simulated runs on unused seeds, two fail, as they did before: faults on one seed take more capacity than the load leaves. One of them now refuses 145 calls, against 20. The `gather` took 8.3 and 9.6 s, against 7.1 and 7.7 s with the client of 0.5.0, on a busy machine.

## Measurements

`python -m journal.experiments.overload_charges` gives each call its own investigator, and reads the silos' usage afterwards. Silos are real, with one document each. These are single runs on a machine with a load average of 50 to 110 on 32 CPUs.

| Silos; the service's CPUs | Calls/s | Client; service | Answered | `overloaded`; charged | Other refusals | Last refusal after the fall |
|---|---|---|---|---|---|---|
| 20; 1 | 2,500 for 10 s, then 200 | 0.5.0; 0.5.0 | 5,797 | 20,402; 0 | 0 | Under 1 s |
| | | New; 0.5.0 | 6,192 | 19,977; 0 | 30 | Under 1 s |
| | | 0.5.0; new | 6,672 | 19,527; 0 | 0 | Under 1 s |
| | | New; new | 6,288 | 19,911; 0 | 0 | Under 1 s |
| 260; 3 | 450 for 20 s, then 100 | New; new | 5,784 | 5,317; 0 | 99 | Under 1 s, and 14 more after 4 to 7 s |
| 260; 3 | 600 for 15 s, then 20 | New; new | 2,328 | 6,598; 0 | 415 | Under 1 s |

No call was charged twice. The 260 silos answered 100 to 300 a second, and saturated their CPUs at any rate: p50 was about 1.2 s at 100 calls/s, before the overload and after it. In the last row it was 0.8 s before and 1.2 s after.
Their private memory grew by about 1% in each run, which added thousands of investigators. In `overload_service` with 20 silos it grew by under 1%.

Two runs whose clients shared the saturated CPUs with 260 silos had results after up to 16 s, and one had not recovered 10 s after the fall. With 300 silos on three CPUs and a disk, even 15 calls/s were too many. No `overloaded` call was charged in those either.

## What remains

- A searched call could still time out when a sudden overload met many new clients, which [is now fixed](bugs/overload-onset-times-out-searched-calls.md). `overload_service` allows only `overloaded`, so it failed. With 20 silos and the service on one CPU, two runs had 82 and 19 such calls, all from the load's first 2.3 s, when 400 clients start.
  Each also refused one list of accounts of the light member, which is too costly for priority. The earlier code had 1 other refusal and none of the light member, at 822 calls/s, where the second run had 1,152.
  Three further pairs of runs on a busy machine showed no regression. 109, 37 and 40 refusals came at the deadline, against 106, 83 and 115 at `8cd5df74`, which called them `overloaded`. The light member had 1 refusal in all, against 3.
- While the service is busy, a request that a coordinator loses is repeated only if later calls overtake it (`faults`, seed 79000094). [The attempts](national-faults.md#what-failed-lost-calls-in-a-busy-service) all repeated other calls needlessly.
  Another counted a later answer from any root, not only the call's own. It left 2 of that seed's 5 refusals, and was reverted. A paused process loses no request on TCP, so only a faulty or dishonest coordinator causes this.
- Two of 330 further simulated runs fail, as they did at `a7637dd8`. Both are outages: one's backlog has 18 `overloaded` calls, and the other ends two calls after 3.01 and 3.09 s.
- A repeat of `wait_for_missed` waits behind its investigator's own undeclared backlog. Letting it pass would send all of a dead root's follow-ups at once.

## Leads that are no bugs

- **A repeat across midnight is charged on both days.** Its answer has the new day's date, and the daily limit counts answers by that date, so a waiver would let a day exceed its limit. The first charge is on a day that has ended.
- **"Ask again without" is charged after 130 s.** Silos remember calls for that long, and the manual says so. A later repeat is a new search.
