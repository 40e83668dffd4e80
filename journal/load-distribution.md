# One busy aggregator, or all of them

## Problem

On separate machines at 400 queries/s, the median was 210 ms over a 40 ms round trip, and p99 was 500 ms. Noisy hosts got the blame.
The cause was a rule tuned on one machine: clients fill one aggregator before the next, and it stretches its batch interval to 66 ms.
That suits 120 silos on 10 CPUs, where each batch costs 120 wake-ups of the same CPUs.

A silo with its own machine hardly notices a batch. There, a batch of 26 waits 33 ms to leave, returns 8 MB through one link of
100 MB/s, and is answered by one thread. All three delays are proportional to the batch's size.

## Options

120 silos of 20,000 documents at 400 queries/s, on 30 machines of 3 cores, with 5 replicas and 40 ms round trips. One 30 s run each,
of commit `c0a4a45`:

| `concentrates_load` | p50, ms | p99, ms | Silos contributing |
|---|---|---|---|
| True: fill aggregators in order, with an interval of up to 66 ms | 169 | 890 (277 in the 6 s warm-up) | 99.97% |
| False: choose an aggregator at random, with an interval of 30 ms | 94 | 175 (150 in the 8 s warm-up) | 100% |

Batches then hold 2.5 queries. At 800 queries/s the same cluster gave 96 and 143 ms.

On 10 CPUs of one busy machine, with 120 silos of 10,000 documents and commit `746e9f8`, the order is reversed:

| `concentrates_load` | p50 at 400 queries/s, ms | CPU ms a query | Closed loop, queries/s |
|---|---|---|---|
| True | 118, 87 | 18.7, 9.7 | 877, 1,016, 1,238, 1,026 |
| False | 321 | 23.7 | 490, 907 |

## Decision

Both stay. A replica spreads load by default, and `fedanswer cluster up` turns concentration on above 4 silos a CPU. At first it always did, and briefly only above 8:

| Silos a CPU, load | Concentrated | Spread |
|---|---|---|
| 3.75, 400 queries/s, alternating | p99 146, 115, 127 ms at 11 to 13 CPU ms | 56, 58, 65 ms at 26 to 29 |
| 6, 800 queries/s, the other CPUs 5 to 30% busy | 541 to 696 ms with slow or dead silos; 553 to 591 with a restart and a pause | 391; 368 |
| The same with the other CPUs almost fully busy (`a99183e`) | Not run at this commit | 522; 554; and 394 and 538 refusals in two scenarios |

So at 6 silos a CPU, spreading is faster on a quiet machine but has no reserve.
An aggregator cannot infer that from reply times: a long round trip and a CPU queue look alike, and need opposite responses.

Both modes were later replaced by [rotation](failover-and-overload.md#fourth-version-one-model), which bounds the batch rate without filling one aggregator.
