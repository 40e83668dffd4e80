# Simpler clients

## Problem

[The routing model](routing-model.md) inferred bursts, saturation, link backlogs and turns from timing, in about 1,400 lines of a client and its coordinator's health checks.
Four availability bugs were open, and each response carried two timestamps for every aggregator. With leaves, turns have no purpose, and there can be 24 aggregators.

## Decisions

The same files now have about 860 lines.

| Was | Is | Why |
|---|---|---|
| Turns, by a shared clock | A random aggregator, preferring verified ones | A client that seldom asks verifies one aggregator, and a busy one spreads evenly |
| Each aggregator's oldest request in every response, heartbeats, pushed reports | The client pings while a call waits, and a report is sent only when it changes | Responses have no wrapper. The cost is up to 4 pings a second for each waiting client, against 1. |
| Estimates of a link's backlog and latency | A request ages by the send time of the newest message with a response, as in TCP's RACK | That time stands still on a slow link and on a blocked event loop, with no further rule |
| Three retry budgets, circuit breakers | Four searches for each call, a linear backoff, and no hedge while the service is busy | No simulated run needed more |
| A queue for the parser | The window counts calls that are being parsed | One queue |
| Requests waited unread in an aggregator's socket | The coordinator bounds them, and queues the rest fairly | With 2 ms for each authentication, the simulation refuses light calls without this and none with it |

## What remains of bursts

The plan was that only declared calls wait. But 0.4.0 promises that `gather` of thousands of plain calls works, and an open-loop overload of plain calls must end within 3 s.
These options were rejected by reasoning, and not built:

- Wait unless the service refuses: one client's 512 slots never overload it, so its queue grows without a bound.
- Count calls of one event loop iteration as bulk: a lagging client starts hundreds in one iteration too.
- Shed while arrivals exceed answers: a margin for noise hides a mild overload.

One rule remains, with no modes: a call may wait while the pending calls, counting shed ones, do not outgrow their number 1 s after it.

## What the simulation found

| Failure | Change |
|---|---|
| Five costly calls counted as a backlog, and ended after up to 5.6 s (10 of 60 runs) | The backlog counts calls, not cost |
| An outage's backlog counted as one (3 of 60) | None counts that is measured during or after an outage |
| 24 aggregators with a minimum window of 6 each held 1.4 s of a slow service's work, and light calls were refused | The minimum is shared by all aggregators |
| A hold of 0.25 s shed a moderate investigator beside costly calls | 0.5 s |

The first version failed 31 of 660 runs. With these changes, the five worst scenarios failed 1 of 200, on the same seeds.

On 25 unused seeds of all 11 scenarios, one run failed: a starved coordinator's report of its lag queued behind its responses. A client now leaves a link whose responses are 0.6 s behind, and all 275 pass.

Real processes found more. These are single runs on a machine with a load average of 40 to 90 on 32 CPUs.

| Run | Result |
|---|---|
| 30 silos, the national mix at 150 queries/s, an aggregator pauses and one dies | No refusal, and a p99 of 281 ms in the worst 10 s |
| `corrupt_messages`, 20 silos | One call of 5,559 was `overloaded`, probably a dropped request while the service was busy. Such a call is now repeated once later ones overtake it, and the scenario passed. |
| `wait_for_paused_silo`, 20 silos without narratives | No refusal |
| The same, 120 silos with narratives | 15% refused, and 3% once a wait for all silos took half a slot. The client process used 2.2 ms a call, or 89% of a core, with its grading. **It still fails.** |

`overload_service` **failed all three runs**, with the whole service on one CPU and its clients on two. It was not run with 0.4.0 there, nor on the 26 CPUs where 0.4.0 passes.

| Silos | Answers a second, and required | Longest call | The light member | The clients' send lag, p99 |
|---|---|---|---|---|
| 6 | 987, 484 | 4.2 s | Answered | Not kept |
| 6 | 712, 678; 1,405 refusals had another code | 7.6 s | Answered | 3.4 s |
| 20 | 209, 346 | 3.6 s | Refused at times | 0.8 s |

The first run's 4.2 s equals a hold and a restarted deadline, so such a deadline now ends when the backlog grows again. The other two runs have that change. The last one's throughput is unexplained.

A unit test also found a busy loop: during a stall, a bulk call without time for an attempt was held and admitted again at once.

## CPU time and pauses

CPU time of a whole client process for each call, at 300 calls/s against three silos, in three alternating runs:

| Call | 0.4.0 | Now | Target |
|---|---|---|---|
| A short question with an account | 1.34 to 1.40 ms | 1.26 to 1.32 ms | Half: **missed** |
| A typed lookup | 0.84 to 0.90 ms | 0.53 to 0.65 ms | Half: **missed** |

Parsing the short question takes 0.45 to 0.7 ms in about 850 function calls, and no rule has over a tenth of that. A cache by the question's shape would remove it, but many rules read the digits, so it was not tried.
In a lookup's profile, the socket's `send` is the largest item.

| Change | Its own gain |
|---|---|
| A typed query without a pattern skips the parser | Its preparation takes 26 µs, against 73 |
| The word cache has 8,192 entries, not 65,536, since every account number took one | A full collection after 75,000 distinct words takes 27 to 38 ms, against 73 to 79 |
| `async with` loads the parser on a thread, and the tables of rarer questions too | Of three stalls over 15 ms in 685 questions, one remains: 27 ms to load LLVM |
| Evidence's signatures are verified once in a process; an idle client wakes every 5 s, not every second; valid investigator names are cached | Not measured alone |

## What was lost

- Clients that together lack CPU time in an overload end calls after up to 4.5 s in the simulation, where 0.4.0 kept 3 s. Without shrinking the window after a late tick, it is 5.8 s. This is now a stated limit.
- A call may be searched twice without a fault. The simulation allows 2% outside steady load, and none in it.
- A request that a coordinator drops is repeated after 1 to 1.3 s, and a wait for all silos after 2.6 s.

## Independent review

### The overload's collapse

It was a regression. With both versions at once on the same six CPUs (20 silos, no narratives), 0.4.0 met the overload's requirements, with 696 answers a second against 484 required, and this client had 552 against 678.

The load has a client for each of 19 members in each process, so about 400 clients send 5 calls a second each. Nearly all those calls were light: they bypassed the window, and each asked three aggregators.
0.4.0 withdrew a client's priority once a light call was refused, and the rewrite had dropped that rule. The simulation missed it, because its load comes from one heavy investigator in each client.

These runs alternate on one cluster: 20 silos on one CPU, 1,700 calls a second from five others, on a busy machine.

| Client | Answers a second | Requests a second | Pings a second |
|---|---|---|---|
| As it was | 169, 214 | 3,849, 3,797 | 92, 116 |
| A refusal of an infrequent call withdraws priority for 2.8 s | 542 | 1,535 | 360 |
| And one ping a second while the service is busy | 553 | 1,487 | 30 |
| And a refusal can close the window for 0.25 s | 542, 513 | 1,343, 1,456 | 33, 29 |
| The same with 0.5 s, and a minimum of one slot | 536 | 1,344 | 40 |

The first change is the whole gain in throughput. The backoff stays because a refused call was otherwise sent again on every tick. One ping a second made fetches end after 3.1 s, since requests age by pongs, so a busy service is now pinged only for a call that has waited 1 s.

`overload_service` then passed, once, with 60 silos of 1,000 documents, no narratives and six CPUs: 564 answers a second against 484 required, and the longest call took 2.8 s. 0.4.0, started beside it, failed the first step of the ramp and gave no comparison.
With 20 silos on idle CPUs it failed: the peak was 1,476 a second, and four CPUs could not send three times that. The send lag's p99 was 2.8 s, calls took up to 5.6 s, and 986 a second were answered against 1,328 required.
With 60 silos and the default narratives it met every limit but one: 7,346 of 26,609 refusals named an outage. That is about 5 s of them, so probably one short stall set `has_recent_outage`. It was not traced.

`wait_for_paused_silo`, with 120 silos on six CPUs, passed with generated documents, at 1.5 ms of client CPU time a call. With real narratives it refused 34%. Even the plain load had a p50 of 405 ms there, so that run does not compare with the 3% on 32 CPUs.

### Who may wait

| Found | Change |
|---|---|
| Bulk calls in flight counted as a backlog, so any investigator's call of that client could be held for as long as bulk calls were answered. So could a long question. | A backlog is over 64 undeclared calls of one investigator, or over 512 of all |
| A held call did not expire behind an older one that could wait | Calls outside a backlog expire on their own |
| An open-loop bulk load's backlog had no bound | Once a held call is 60 s old, an investigator with a large backlog can add no more |

These were reproduced on the scheduler with a manual clock, not with 2,700 silos.

### The simulation's limits

- Outside failovers a call may be searched twice, not four times, which includes `flapping_quorum`.
- Without a fault, a client may again send one ping a second, but as a mean. The shortest interval stays 0.25 s: pings replace heartbeats, which came every 0.15 s.
- `batches_per_s` stays deleted, since leaves merge each tick's batches. Two deleted checks of disabled safeguards are back.

With these limits, 5 of 140 runs of `burst` and `bulk` refused one call of the moderate investigator, against 2 before the changes above. In the three that were traced at the aggregator, there were 24 aggregators and a service of 100 queries a second: each window held one batch of 0.9 s, behind which a light query expired.
A light query may now exceed a window of under 6, and one run still fails (`bulk`, seed 3040): that call had no priority. Reserving a quarter of the client's window for undeclared calls did not help it, and was reverted. All 132 runs on 12 unused seeds passed, with that reservation still in place.

### The signature cache

Its key is the whole document, which contains its chain, its root and the time at which the chain is checked. The pinned roots, the expiry, debug mode, approvals and vetoes are checked on every call, and a failure is not cached.
