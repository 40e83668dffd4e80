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

Both stay. A replica spreads load by default, and `fedanswer cluster up` turns concentration on above 8 silos a CPU. At first it always did. But with
6 silos a CPU and 800 queries/s, one full aggregator gave a p99 of 541 to 696 ms with slow or dead silos, against 391 when spreading
([the campaign](fault-campaign.md#at-800-queriess)). With 12 a CPU concentration wins, as above. No ratio between them was measured.
An aggregator cannot infer that from reply times: a long round trip and a CPU queue look alike, and need opposite responses.
