# The routing model

## Problem

The client of 0.2.0 had been [repaired four times](failover-and-overload.md). It had two windows in series and two start times for one deadline.

- Slow silos made every aggregator report no progress, so the client asked the others, and one call was charged three times.
- Calls that had waited in its queue were refused after up to 7.4 s.
- Each client pinged each aggregator, ten times as often while anything was degraded. Coordinators used 2.9 cores at any query rate.
- Its simulation failed 8 of 320 runs, and could not show a collapse, because its aggregators refused for free.

Cluster figures below are single runs on 4 CPUs of a machine at a load average of 30 to 120, unless they say otherwise. Only large differences mean anything.

## Who watches the aggregators

| Option | Verdict |
|---|---|
| Each client pings one route a second | With 10 aggregators and 2 coordinators, its view is 20 s old. Not built. |
| Circuit breakers alone | A client that asks every 8 s loses one call to each fault, and so does every other. Not built. |
| Coordinators broadcast a report each second | 3,000 messages a second when nothing happens, and still a second late. Not built. |
| **Coordinators ping, and attach their report to every response** | A busy client pings only its unused coordinator: 0.17 to 0.25 times a second at 300 to 400 questions a second. |

Idle connections need keepalives, so a connection for each route would have brought back clients times aggregators. A client now has one to each coordinator, and all clients
share one to each aggregator. The price: an aggregator no longer sees that a queued query's client has left, so that query is searched and charged.

## Lost, or waiting for silos

A timeout cannot tell them apart, and 0.2.0 asked about each slow request through another coordinator. Now an aggregator reports only the age of its oldest request.
An older request is answered or lost. That one comparison covers a dropped message and a paused coordinator, and for a failed aggregator the coordinator sets the age to zero.
A client pings the coordinator that has been quiet longest, so one that drops messages cannot vouch for itself.

An idle aggregator does not know that silos are paused, which is why 0.2.0 retried there. While one is stalled, the others now probe their links, and it is suspect only if one of them hears a quorum.
A call during a pause of two of three silos is sent once.

Wrong guess: that the age is conservative. It starts when the request is read, so it omits the wait in the socket. Under overload the simulation searched calls twice in 10 of 16 runs, and in none of
30 once the largest recent ping round trip was subtracted.

## What the simulation found

Its aggregators now spend 0.7 ms on a refused request and 2.7 ms on an answered one, and a quarter of its runs have 120 clients. The outage scenario requires true codes at 400 queries/s again.
For a while a burst was 1.5 s of work instead of 5, because held calls shared the 3 s deadline; [the second version](#second-version) undid that.

| Failure | Cause | Change |
|---|---|---|
| 60 batches a second instead of 40 | After a long composition, the turn's timer ran before its last requests were read | Read first |
| One client got 74% of the capacity | Its held calls left with almost no time, in arrival order | Once an investigator has been refused, a full client refuses instead of holding |
| 15 aggregators: 53 batches a second, and 10% unused | All clients turned to the one whose queue had just drained | If most are congested, all are |
| 120 backlogged members: up to 22 light queries refused | One round of the fair queue took over 2 s | Light queries have their own class and bound, within an allowance for each member |
| Up to 306 `overloaded` after an outage | Light clients never saw the outage | The report says that there was one |
| A starved aggregator looked ready | Pings every 101 ms kept meeting its 100 ms slice | Random intervals |
| A light client missed its deadline during two faults | Its pings at 0.4 and 1.4 s came too early or went to the paused coordinator | A coordinator reports a failure to clients that wait |

Refusing a query after half of its time, as 0.2.0 did, also refuses the end of a burst that would have been served. Applying it only after a first expiry made refusals start after 2 s and then arrive in
thousands, so that throttles oscillated. The queue is now bounded by the rate at which it drains, and refuses on arrival.

## Overload on a cluster

The simulation passed while a real cluster still collapsed. `overload_service` with 4 silos put all service processes on one CPU, which sustained 384 queries/s, and offered three times that from new clients.

| Change, cumulative | Answered, a second | Refusals with another code |
|---|---|---|
| None | 34 | 17,592 of 29,481 |
| A lost request keeps the aggregator's verification; status requests are shared; light investigators are throttled together; an overflowed queue follows its drain rate | About 410 in a 14 s run, and 205 in the scenario | 0; 12,733 |
| A late timer proves no stall; slow saves and busy aggregators are no outage; the first overflow also follows the drain rate | About 520 and 290 in two 14 s runs | 0; 0 |

**The scenario still failed on those 4 CPUs.** In its last run, the service sustained 538 queries/s and answered 296 of 1,614. All 32,731 refusals said `overloaded`, but the slowest took 8.3 s,
and not every query was answered at 80% of the peak afterwards. The generator needed more than its 3 CPUs, and sent 1% of the queries over 1.5 s late.

Throttling each investigator separately was the wrong guess: 3,000 investigators over a hundred clients are each too light to be throttled. The simulation had one heavy investigator a client.

## Starved coordinators and replicas

A node is held to a fifth of its CPU use; 9 to 12 silos, 80 to 100 queries/s from 120 clients, for 14 or 15 s from the onset. Without a fault, p50 was 57 ms and p99 111.

| Node | Change | p50 / p99, ms |
|---|---|---|
| Replica | Its mean ping round trip opens a breaker | 54 / 1,260 |
| | So does one silence, and a coordinator returns requests that follow an old report | 53 / 547; 19 of the 32 answers over 150 ms were in the first second |
| Coordinator | Clients compare transit times | 63 / 713 |
| | They also do not return to it | 57 / 703, and 6 to 8% were still slow after 14 s |

A throttled process is fast whenever it runs, and a light client has too few samples to see that. So a coordinator also reports the lateness of its own timer.

## On an idle machine

One run each at `04115c0`: 32 cores, 120 silos of 5,000 documents, 400 queries/s from 120 clients, for 20 s from the fault's onset, or 40 s with pauses. No question was refused.

| Fault | First answer p50 / p99, ms | The same from 5 s after the onset | Right, with every running silo within 3 s |
|---|---|---|---|
| None | 53 / 81 | 52 / 80 | 100% |
| A silo pauses, and replicas restart | 59 / 129 | 59 / 131 | 99.99% |
| One coordinator has a fifth of its CPU time | 55 / 205 | 54 / 79 | 100% |
| One replica has | 58 / 1,057 | 57 / 111 | 100% |
| Five silos have | 72 / 419 | 76 / 422 | 98.7% |
| Five silos have 1.2 times theirs, and 150 ms of jitter | 62 / 111 | 61 / 113 | 58% |

**The last four rows miss the goal of 20%,** but for the coordinator after its onset. With starved silos, most seconds had a median near 70 ms, but in several they were awaited again, and 355 calls of
`wait_for_missed` were `unavailable`. The jittery silos were in no first answer, and 42% of completed answers lacked at least one. [slow-silos](slow-silos.md) traces both in part.
One client used 1.3 ms of CPU time for a short question, and pinged 0.25 times a second.

Of 2,000 simulated runs with one scenario for each seed, one refuses one call: `lost_batches` with seed 318, in which 5 of 15 aggregators fail within a second.

## Full batches

120 silos of 10,000 documents on 4 CPUs, with the peers' workload in a closed loop:

| Rule while three batches in a row were delayed | Queries a batch at 200; 512 callers | Silos' CPU ms a query | Needless retries at 512 |
|---|---|---|---|
| None | 14; 23 | 18.4; 14.3 | 562 |
| **Only a full batch overlaps one that awaits its quorum, and retries wait 0.6 s** | 15; 29 | 19.7; 10.9 | 188 |
| Also one that is not yet saved | 17; not comparable, as half were refused | 17.3 | 280 |

Batches stayed small because most calls waited in the client and the coordinators, which share the CPUs equally with 120 silos.

## Not built

On that workload, silos took 77% of all CPU time, aggregators 9%, the client 6%, stores 4% and coordinators 3%.

| Change | Largest possible gain |
|---|---|
| Composing a batch as columns | Composing each query is 28% of an aggregator, or 2.5% of the whole |
| zstd for the record | Compression is 6% of an aggregator. It needs a new record format and a larger enclave. |
| Building `Answer.matches` and `.text` on first use | 9% of the client, and only for a caller that reads neither |

## Second version

The first version refused bursts that 0.2.0 had answered, failed `overload_service`, and kept returning to starved processes. Unless a figure says otherwise, it is one run on 5 CPUs of a busy machine.

### A burst or an overload

Both begin as a long backlog, but a burst's calls must wait and an overload's must end within 3 s. Only the backlog's course tells them apart.

| Option | Verdict |
|---|---|
| Freeze the backlog's size when its oldest call is 0.5 s old, as in 0.2.0 | Calls that wait for all silos freeze it early, and a later burst then looks like growth. Not built. |
| Three growing samples in a row mean overload | At 37 costly calls a second, about one sample in 25 shows no growth by chance. Not built. |
| **A burst doubles the backlog's moving average, and ends if it grows by a quarter more** | Linear growth leaves that state within about 1 s, before any deadline is restarted. |

The probabilistic throttle could only refuse, and a burst needs backpressure. A congestion window does both, so it replaced the throttle. A call is parsed only when it has a slot.
On a cluster, one client had 10,000 short questions answered in 8.5 s, and 600 questions of 64 subjects in 5.3 to 6.2 s, with no refusal.

The restored burst of 5 s failed 5 of 12 simulations at first, mostly because of the aggregator:

| Failure | Cause | Change |
|---|---|---|
| Requests expired at the silos, and were searched again | The window grew by half for each batch, even of one query | One step for each window's worth of cost |
| The same | 15 windows of at least 16 were 2.4 s of work | Smaller initial and minimum windows |
| The same | The queue kept a query until its last moment, since refusing would have lost a burst | Clients hold a refused burst again, so a queue that stands for 1 s is cut to its drain rate |
| A light investigator was shed | A heavy one's first calls count as light, and their refusal throttled all light ones | The flow is judged at the refusal |

### Overload

The service has one CPU and 4 silos, and new clients offer three times the last rate that passed.

| Version | Passed rate; answered, a second | Slowest call, ms | A light member's refusals |
|---|---|---|---|
| Throttle | 384; 301 | 3,431 | Not measured |
| Window | 384; 611 | 3,014 | 0 of 137 |
| Also shedding the oldest query (`a1a9700`) | 538; 513 | 3,207 | 6 of 149 |
| Costly questions, 8 silos, shortly before that commit | 377; 370 | 3,152 | 1 of 138 |
| Costly questions, at that commit | 377; 537 | 2,906 | 0 of 137 |

**Throughput and codes pass. The 3 s limit and the light member passed together in only one of four runs.** The ramp's steps are 1.4 times apart, so the passed rate understates the peak:
the first failing step answered 388 to 592 a second, and the overloads of the last three rows reached 87%, 95% and 114% of their own such step.
The generator's event loops stalled for 0.3 to 0.4 s, which probably delayed the refusals that were due at 2.8 s; that was not traced. A light member's median is 0.8 to 1 s, probably because an aggregator with a
sixth of a CPU composes and saves slowly, and the window sees only the time to a quorum. When one of its calls times out, its window closes and more are shed.
The scenario was not run with 120 silos.

Shedding the heaviest asker's oldest query instead of its newest, with a hold of 0.25 s instead of 0.5 and a queue of 0.4 s instead of 0.6, took the median answer from about 1.8 to 1.1 s,
and refusals after 2.6 s from 150 to 9. Those two runs offered 1,152 and 1,600 queries/s, and the three changes were not measured apart.

With 64 subjects a question and 12 silos on one CPU, a burst got 113 answers a second. Two members who then offered 226 and 113 a second got 68 and 64, a third's 84 short questions were all answered, and no call took over 2.62 s.

| CPU ms | Client | Coordinator | Aggregator |
|---|---|---|---|
| An answer | 0.92 | 0.18 | 0.72 |
| A call that the client sheds | 0.05 | 0 | 0 |
| An answer and 1.08 refusals by the aggregator, with the window disabled and fuller batches | 1.22 | 0.16 | 0.66 |

So the service's refusals were cheap already, and its refusal path is unchanged.

### Rare failures in the simulation

`verification.routing --seed-count 2000 --one-per-seed` passes at `a1a9700`. Those seeds guided the fixes, so they are no longer a blind test.

| Seed | Cause | Change |
|---|---|---|
| `lost_batches` 318 | A retry trusted its own coordinator's old report, although the other's said `DOWN` | The newest report also ranks a route, and a failure's report covers requests that cross it |
| `lost_batches` 4 | A cut-off aggregator was not suspect while the others were busy | One that hears no quorum is suspect if any other does, three reports in a row |
| `outage` 445 | Three aggregators died under one call within 0.2 s, and it was searched five times | Backoff after the third loss, instead of a limit of eight |
| `slow_silos` 462 | A batch that spanned a pause made the queue expire queries with 1.7 s left | The estimate is capped |
| `flapping_quorum` 1966 | An aggregator that clients had avoided underestimated its drain rate | A queue with a short wait sheds nothing |

### Starved processes

A breaker opened for 0.5 s, then 1 s, then 2 s, and each return cost some slow answers. A peak of the recent delays, which halves every 15 s, replaced it.

| 6 silos; answers over 1.2 times the earlier p99, in the second of the onset | Coordinator | Replica |
|---|---|---|
| Peak of the mean delay, pings every 100 ms, 150 queries/s | 35 | 30 |
| Peak of the summed delays, pings every 50 ms, 300 queries/s | 36 | 19 |

On an otherwise idle machine, with 120 silos at 400 queries/s for 20 s from the onset, no question was refused:

| First answer's p99, ms | No fault | Starved coordinator | Starved replica |
|---|---|---|---|
| First version, one run | 81 | 205 | 1,057 |
| Second version | 88; 79 | 83; 108 | 104; 113 |
| The same, while the host withheld much CPU time | 969 | 646 | 464 |

**One of the two quiet runs is within 20%;** the other is 36% and 43% above. In it, about 50 answers of the onset's second were slow, of the 80 that a p99 allows.
Hedging on the answer's delay was not built: a hedge at the usual p95 of about 70 ms is answered 53 ms later, which is already beyond the goal of 97.

### A client's CPU time

The same code costs 1 ms a question in a loop, and 3.8 ms in a process that asks 40 a second, probably because each question then finds the CPU's caches cold.

| The main job's mix at 120 members, with 7 matches on average; ms a question | In a loop | At 40 a second, sampled |
|---|---|---|
| Parsing | 0.51 | 1.28 |
| Expansion; its text and matches | 0.34 | 0.50; 0.19 |
| Routing, encryption and sockets | | 0.7 |
| Timers | | 0.24 |
| The workload's generator and checks | 0.13 for the checks | 0.6 |

| Change | Before; after, ms |
|---|---|
| No Python work for each member or empty grade: expansion at 120 members | 0.19; 0.16 |
| The same, if all 120 match | 1.35; 0.87 |
| The same at 2,700 members; with 500 matches | 0.77; 0.31. 2.5; 1.9 |
| A cached chain of five policies of 2,700 members skips the rules that it has passed | 455 to 811; 286 |
| An idle client's first timer waits 0.2 s | Not measured alone |

**A short question did not get cheaper.** One client at 400 a second and 4 silos used 1.34, 1.62 and 1.58 ms, against 1.39, 1.34 and 1.59 for `601d739`, alternately. The goal is 1 ms.

Building `Answer.matches` and `.text` on first use was not built [until later](lazy-answers.md). It saves 5% of the live client above, or about 17% on the peers' workload, and only if neither is read.
msgspec reads a struct's slots directly, so `Answer` would have to stop being one, and `msgspec.structs.replace`, which tests of 0.2.0 apply to it, would fail.

A coordinator still uses 0.55 to 0.6 ms a query. Much of it does not depend on the load: in a profile at 30 queries/s, about half was silos' directory polls and veto lists, each on a new connection.

### Full batches, again

With 70 silos on 5 CPUs and 512 callers, a batch had 20 queries. Only 210 of an answer's 700 ms were spent in the aggregator, so its queue had nothing to batch.
Holding a partial batch for as long as it would queue at the silos changed 16 queries a batch to 17, and was dropped.

### Size

The client's model has 649 lines and 30 constants, against 0.2.0's 1,156 and 53. Its I/O has 424 more lines, and health and admission 431. Holding bursts cost more lines than the throttle's removal saved.

### Wrong codes that the independent check found

Both were fixed after the run of 2,000 seeds, and both were in the first version too.

| Symptom | Cause | Change |
|---|---|---|
| With one of three replicas dead, 2,858 shed calls said `quorum_not_met`, for over 20 s | An outage's backlog was assumed to last while an aggregator was missing and none was ready | It lasts at most 10 s |
| `wait_for_missed` was `overloaded`, and was not repeated, when its aggregator died in an overload | Any unanswered call counted as queued | A follow-up never does |

Afterwards, 400 unused seeds (from 5,000) of `outage`, `flapping_quorum`, `overload` and `faults` had **one failure**. In `outage` 5084, a call is searched five times, and so charged twice.
Backoff made that rarer, but could not exclude it while every aggregator fails within a second.

### Four attempts at most

In that run, four aggregators failed in turn after each had sent the call to the silos, which waive three repeats. A call now ends after its fourth lost attempt.
The earlier guess was that such a limit would refuse calls during ordinary failovers. In 100 runs each, no call of `faults` or `lost_batches` lost four attempts.
In `outage` 45 did, of which 42 had been answered, and would now be refused.

With the limit, 2,000 unused seeds (from 700,000) had no second charge, and **four wrongful refusals**. After the next section's change, 160 more (from 800,000) of `burst`, `overload`, `costly` and `slow_silos` had **one**. None is fixed.

| Seeds | What happens |
|---|---|
| `faults` 700027 and 701847, `lost_batches` 700778 | One of 120 clients has a call at a paused coordinator or a cut-off aggregator. Its two pings in time do not show the loss, and the third is too late for a retry. Why they do not was not traced. |
| `overload` 700413 and 800101 | A light call leaves just as 120 clients connect, and its aggregator refuses it 1.9 s later. The second also fails without the next section's change. |

### The fault scenarios on quiet CPUs

Each silo had 2,000 documents. Three clusters ran at once on disjoint CPUs. In the overload scenarios, 60 silos and the service had 4 CPUs, and the generator 10. With 120 silos they were not run.

| Run | Passed rate; answered, a second | Slowest call, ms | A light member's refusals | Wrong answers |
|---|---|---|---|---|
| Standard 1 | 538; 627 | 2,861 | **1** of 143 | **2** |
| Standard 2 | 538; 644 | 2,857 | 0 of 141 | **2** |
| Standard 3 | 753; 1,074 | 2,851 | 0 of 137 | **4** |
| Costly 1 | 377; 411 | 2,893 | 0 of 137 | **7** |
| Costly 2 | 377; 728 | 2,852 | 0 of 134 | **8** |
| Costly 3 | 528; 660 | 2,872 | 0 of 136 | **9** |

The first of each preceded the change of order below. Fewer other clusters ran beside the third.

- **The 3 s limit holds** once the generator has enough CPUs.
- **The light member's refusal** was a timeout in the overload's first second. No other followed, so the throttling of light investigators after a timeout explained nothing here, and is unchanged.
  Priority applies only in the admission queue. In Costly 1, an aggregator ran for a fifth of the time and waited for a CPU for 70 to 80%. A status request took 0.3 to 0.8 s and a save up to 1 s,
  so a light call's median is 1 s and its maximum about 2.5 s. A window that follows the time to the saved answer might help, and was not built.
- **The wrong answers** are all synthetic narratives that miss members. In the two that were traced, the client's 32 terms omit the ring's common words, such as `pilot` and `surgeon`. Load plays no part.

`wait_for_paused_silo` refused 142 of 13,621 calls, 115 of them from the three busiest investigators. A pause leaves 800 calls, and the client, at 83% of a CPU, drains them slowly.
In fair order most calls took 1.5 s, while the busiest investigators' expired.

| Order of held calls outside a burst | Result |
|---|---|
| Arrival order for those held over 1 s | The unit test of overload refused the light investigator too. Dropped. |
| **Fair and arrival order alternate** | 17 of 13,625, all after one of the five pauses, where nearly every call took over 2 s. One run. **The scenario still fails.** |

`race_retractions` failed with a p99 of 167 ms. The eight acknowledgments over 100 ms were in the first 0.4 s of the cluster's first load, when answers were slow too; the slowest later one took 83 ms.
An interrupted run on 4 busy CPUs had 259 ms. `pause_silo` failed with 12 silos, where three dead and three paused leave no quorum, and passed with 21.
The other nine scenarios passed once, with 12 or 20 silos on 6 or 8 CPUs; four of them started before the change of order.

## The rare refusals, traced

A log of each refused call's messages gave seven causes in the five seeds above and in six more. Those came from 1,850 runs of mostly `faults`, `lost_batches` and `overload`,
of which the 450 before any change had four failures. The client lost one constant and gained none. The changes were not swept apart.

| Seeds | Cause | Change |
|---|---|---|
| 700027, 700778 | For 3 s after an aggregator's pause, its one long ping counted as backlog, which hid a lost request for 1.5 s. Inferred from the timing. | The longest round trip counts only while it is the latest |
| 701847, 900238 | A failover's congestion raised the margin to 0.6 s, which outlasted the deadline. Also inferred. | That margin ends at half of the deadline |
| 900238 | A retry avoided its working coordinator, and took one whose ping was 0.3 s old | An overdue ping ranks before having been tried |
| 900220, 900231 | Four attempts met one second's wave of failures | The last waits for half of the deadline, instead of 0.5 s |
| 910211 | A resumed coordinator's first report was the newest, but stale | A retry ranks by the worst state in any report |
| 700413, 800101, 900308 | At the onset every caller is light, and 160 light queries are 3 s or more of one of 15 aggregators | The light class may keep one window, so it sheds after 1 s |
| The same | A refused light call was never retried at a congested aggregator, although it has priority there | It is, unless another failed in the last 2.8 s |

The same condition now starts the throttling of light investigators, so one failure does not.
Dividing the light bound by the number of aggregators was tried first; 32 was still too many in 920012.
Of 123 onsets with 120 clients, one still fails: in 930381 the retry meets a second aggregator with over 150 queries.

**The first run of 2,000 unused seeds (from 1,500,000, at `a8df8b7`) had four failures,** which is no measurable gain over 5 of 2,160. `faults` 1500717 and `lost_batches` 1501888 each refuse one call,
`slow_silos` 1501122 refuses 16, and `outage` 1500775 says `overloaded` three times. None is fixed.
The first two pass at `66536a5`. Each loses four attempts, and in 1500717 three of them are returned as misdirected. The other two fail there too; in 1501122, a queue sheds the backlog of a 0.7 s pause of the silos.

The fault scenarios ran once each at `67c6f49`, before the last change of the light bound, with 2,000 documents a silo on 4 CPUs of a busy machine.

| Scenario | Silos | Result |
|---|---|---|
| `wait_for_paused_silo` | 12 | Passes: none of 13,629 calls is refused. The client uses 1.85 ms a question, with its checks. |
| `overload_service` | 14 | **Fails.** It answers 429 queries/s after sustaining 538, and afterwards refuses 167 of 3,470 at 80% of that rate. The light member loses 4 of 152 calls, all sent in the first 2 s. |
| `overload_with_costly_questions` | 14 | **Fails.** The light member loses 1 of 133 calls. |

No answer was wrong. In the overload scenarios, all silos and the service shared one CPU, and tests and simulations ran beside the generator, so they do not compare with the runs on 14 CPUs.
All five light calls ended at their deadline, and none was shed early by the client. The likely cause is unchanged: priority ends at the admission queue, and the window does not see the time to compose and save.

## The four failing seeds

| Seeds | Cause | Change |
|---|---|---|
| 1500717 | A returned request moved from the coordinator that had just responded to a paused one | A retry keeps a coordinator whose report explains the failure |
| The same | The last attempt went to an aggregator that the newest report showed as `SLOW`, and was returned | That state ranks before having been tried |
| 1501888 | The last attempt waited for half of the deadline, but then chose by a report from before its wait | It also waits up to 0.6 s for a new report |
| 1501122 | A batch met only 0.59 s of a pause, which is no stall. Its queue was cut at a wait of 1 s, with 48 queries and a free window of 45. | A queue stands only if it also holds 1 s of work |
| 1500775 | Two of three aggregators paused, so neither was an outlier and no outage was reported | A call that lost three attempts does not say `overloaded` |

The client's four files have 685 lines before and after, and no new constant. They had grown from 649 in the previous changes.

| 200 runs of `faults` and `lost_batches` with 120 clients | Calls that lost two attempts; three |
|---|---|
| Before | 2,111; 18 |
| **With these changes** | 1,277; 22 |
| Retries also avoid an aggregator whose `settled_until_s` trails the median by 0.1 s; dropped | 1,178; 21 |

**The first run of 2,000 unused seeds (from 4,000,000, at `7a4e69e`) had one failure:** `faults` 4001987 refuses one call, whose four attempts meet four separate faults.
The last is an aggregator that was cut off 0.6 s earlier, and that the client's report still showed as `READY`. It is not fixed.
By mistake, 2,000 others (from 3,000,000) first ran without these changes, and had none. So the old code failed 4 of 4,000, and these samples cannot show a lower rate.

## A client's own CPU time at 120 silos

    python -m benchmarks.main_job.run --directory DIR --text-file COMPLAINTS.csv.gz --document-count 1000 --prepare-only --keep-running
    python -m benchmarks.clients DIR

One client asks the main job's mix without narratives for 10 s. It checks no answer, and reads no lazy field. It shares 10 CPUs with the cluster, beside other work on the machine.
At 400 questions a second it used **1.33, 1.38 and 1.24 ms** a question, and at 40 a second 2.88 ms. The goal of 1 ms is missed.
Of the event loop's samples, parsing has 40%, the socket write 13%, expansion 9%, encryption 5% and the choice of a route 3%. No evident waste was found, and nothing was changed.

## Repeats and fetches

| Fault, found by the [independent check](independent-check.md) | Change |
|---|---|
| After its aggregator died, a repeated search could miss a silo that had matched, and the second answer lost that match | A second answer must keep every contributor that is still valid. Otherwise the result is the first. |
| A repeat that returned the first answer started its 5 s of retention again, so a later call searched a third time | Only an original call is retained |
| A throttled client shed fetches, which cause no search. This is the probable cause of finding 41, which was not reproduced. | A fetch has no cost in the window |

## The overload's onset on 10 CPUs

20 silos of 2,000 documents. In the overload scenarios the cluster has 3 CPUs, and the generator 7. Other work used the machine's other CPUs, and a few simulations ran beside the first runs.

| Scenario | Commit | Passed rate; answered, a second | Slowest call, ms | A light member's refusals |
|---|---|---|---|---|
| Standard | `232aa4a` | 1,476; 1,666 | **3,538** | **10** of 154 |
| Costly | `232aa4a` | 1,035; 1,317 | **4,166** | 0 of 148 |
| Standard | `7a4e69e` | 1,476; 1,770 | **3,759** | **1** of 158 |
| Costly | `7a4e69e` | 1,035; 1,070 | **4,435** | 0 of 149 |
| Standard | `7a4e69e` | 1,476; 1,490 | **4,196** | **2** of 159 |

**Both scenarios still fail.** In the first two runs, all but one of the calls over 3 s were sent in the first 3 s. Three light calls timed out in the first 4 s, and their client then shed seven more, each of which renewed its throttle.
In the last run, two refusals had a code other than `overloaded`. That was not traced, and the new rule for three lost attempts may have caused it.
An instrumented onset at 4,428 queries/s showed why:

- The load has 540 clients, and each must be refused before it sheds. The first refusals take over 2 s, so for about 4 s nearly every question is parsed and sent.
- That saturates the generator's 7 CPUs. It sent up to 2 s late, and its timers cannot end calls on time either.
- `LoopClock` excused each stall that followed one timely tick, so calls lasted up to 5.8 s. It now excuses one stall in a deadline. The scenario shows no gain from that.
- An aggregator's ping took up to 0.4 s, and its oldest request was often 1 s older than its queue. So the time after the queue matters, but a window that follows it was not tried.

`race_retractions` passed, with an acknowledgment p99 of 33.9 ms at `232aa4a`, and of 25.8 and 31 ms at `7a4e69e`.

## Overload on 26 CPUs

Congestion itself loses attempts, so three lost attempts no longer turn `overloaded` into `unavailable` while the service is congested (`bc6b260`). That is the suspected cause of the two wrong codes above.
It has no test of its own. Each scenario then ran once at each size, with 2,000 documents a silo. All passed, with no wrong answer, no other code and no refusal of the light member.

| Scenario | Silos | Passed rate; answered, a second | Slowest call, ms | The light member's slowest call, ms |
|---|---|---|---|---|
| Standard | 60 | 1,476; 2,321 | 2,843 | 1,554 |
| Costly | 60 | 1,035; 1,314 | 2,850 | 1,321 |
| Standard | 120 | 1,054; 1,363 | 2,851 | 1,697 |
| Costly | 120 | 739; 731 | 2,856 | 1,785 |

These runs have more CPUs, so they do not show that the failure on 10 is fixed. A client that lacks CPU time still ends its calls late.

The first run of another 2,000 unused seeds (from 5,000,000, at `be9ab92`) again had one failure: `faults` 5000537 wrongly refuses one call. It was not traced.
