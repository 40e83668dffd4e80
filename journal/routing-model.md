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
One scenario changed with the requirement: a burst is 1.5 s of work instead of 5, because held calls now share the 3 s deadline.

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

**The scenario still fails on those 4 CPUs.** In its last run, the service sustained 538 queries/s and answered 296 of 1,614. All 32,731 refusals said `overloaded`, but the slowest took 8.3 s,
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
