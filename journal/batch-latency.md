# A batch's latency and CPU time in the aggregator

## Problem

On 120 machines with 40 ms round trips, the median answer took 140 to 155 ms against a target of 100. The median batch spent 20 to 35 ms in the queue, 50 to 75 until its quorum, 20 to 35 on the
remaining silos, 10 to 20 in composition and under 10 in the save. At 2,700 members, aggregators saturated at two batches a second each.

Figures are from 5 CPUs of a busy machine, unless they say otherwise.

## Composition as columns

Each query sorted, ranked and gathered its own citations in dozens of small numpy calls, and made an object of each. The batch now finds its cited cells once, and works on those columns.
The table has the CPU µs a query for recorded replies of 120 silos, as the best of five passes. The row of 2,640 silos repeats those replies.

| Replies | Before: all; without grading | After: all; without grading |
|---|---|---|
| Standard mix, batches of 10 | 523; 317 | 338; 157 |
| The peers' workload, batches of 64 | 616; 496 | 268; 163 |
| Standard mix, 2,640 silos | 3,349; 1,162 | 2,968; 556 |

All 656 queries had the same grades as before. Their details were equal too, except where the record was full.

39% of the mix has a pattern that only ranks a subject's records, and its grades were computed and discarded. Computing only its scores gave identical findings. In the median of three
alternating runs, after the model's refit, grading fell from 204 to 165 µs a query at 120 silos, and from 2,471 to 1,578 at 2,640.

## The record

zlib compressed citations to about 20 bytes, of which 12 are a random reference. A packed row has 19 and needs no compression, so the number that fits is a division, and not an estimate
with retries. The peers' answers keep 136 citations instead of 117. Format 3 was unreleased, so it changed in place; format 2 has its old reader.

| Compressor of the remaining text | µs: mix; peers | Bytes: mix; peers |
|---|---|---|
| **zlib, level 1** | 53; 68 | 1,384; 1,880 |
| zstd, level 1 | 14; 28 | 1,374; 1,730 |

zstd would save 40 µs, 1% of the peers' whole cost, for 12 MB more of code that members must approve. It was not adopted.

## Two batches in a turn

A query waits 16 ms on average for its turn's end and margin. The silos' search, the transfer and the composition also grow with the batch. Three silos, 400 queries/s, runs of 12 s:

| Round trip, ms | Batches a turn | p50 / p99, ms | CPU ms a query: silos; replicas |
|---|---|---|---|
| 40 | 1 | 81 / 109, 82 / 103 | 0.62, 0.65; 2.0, 2.1 |
| 40 | 2 | 67 / 93, 71 / 98 | 0.90, 0.98; 2.7, 3.1 |
| 0 | 1 | 38 / 59 | 0.73; 2.3 |
| 0 | 2 | 33 / 58 | 1.05; 3.3 |

That is 0.04 more cores a silo, or by extrapolation 5 for 120. Without distance the gain is small and not needed, so the turn is split only while the fastest quorum takes longer than a turn, and the
latest takes less than twice that. The second condition tells a round trip from a queue for CPUs. A first version had a setting, which a local cluster turned off. Then benchmarks on one machine measured
a configuration that no deployment had. The routing simulation does not model the split.

The aggregator splits the turn, and clients keep their 25 ms. A request that misses the first half takes the second, so only the second needs a margin.

## The release tick

Results left a whole number of ticks after their batch did: 25 ms for up to four queries, and otherwise 5. Split turns make many batches that small, and the tick would have cost them 12 ms.
It also hides little once the network's jitter dithers it, and it came after the write to the stores, which the operator sees too. Now a small batch pads its composition to a multiple of 5 ms, before that write,
and lasts at least 25 ms. A larger one is not padded.

One identifier question at a time to three silos, timed until the response arrived. The standard error is 0.013 on loopback, and 0.018 with the delay.

| Links | Rule | Median, ms | With a match minus without: median; mean of the fastest 90%, ms | Probability that a match is slower |
|---|---|---|---|---|
| Loopback | Tick | 29.8 | -0.04; -0.05 | 0.49 |
| | Padding | 29.8 | 0.00; 0.00 | 0.50 |
| 30 ms, and up to 20 more | Tick | 79.5 | 0.07; 0.37 | 0.51 |
| | Padding | 60.5 | 0.28; 0.29 | 0.52 |

`observe_responses` includes the client's own work on a match. At 400 queries/s its probability was 0.511 with the tick and 0.515 without (standard error 0.005); when idle, 0.52 and 0.56 (0.025).

## A large silo's p99

One silo of 5M documents had a first answer's p99 of 88 ms although it replied within 35. The likely explanation is a sum: the first query of a turn waits 29 ms, the reply takes up to 35, and composition, the save, the tick and the client take the rest.
With 300,000 documents and a reply within 10 ms, p99 was 59, which leaves the same 50 ms outside the silo. It was not traced at 5M.

## Thousands of members

| Cause | Change |
|---|---|
| Every reply after the quorum scanned the awaited silos | A reply ends the wait only if it is the last awaited. A timer reviews the others. |
| Every ping scanned all sessions twice | One count a tick, and a scan only when the last one is too old |
| glibc maps a buffer above 32 MB anew, so each page faults | No `mmap` for `malloc`. Filling 50 MB takes 9 ms instead of 15, or 42 without huge pages. |

## What remains

On the peers' workload with 40 silos, a query cost the aggregators 1.1 ms and the three stores 0.33, against rooflines of 0.3 and 0.2. Composition was 30% of an aggregator's samples and socket writes 21%; nothing else exceeded 5%.
Batches held only 20 queries, because callers waited for CPU time in the client and never formed a backlog at the aggregator.

| Not built | Why |
|---|---|
| Decoding each reply as it arrives | It is already decrypted and copied then. Grading needs all silos' statistics. |
| Signing during the save | About 0.5 ms for a batch of 10 |
| Composing on a thread | Consecutive turns go to different aggregators, and a composition is shorter than half a turn at 120 silos. |

## A second pass over composition

A three-key stable sort of the citations became one sort of a 64-bit key. Ranks became bytes, which numpy sorts by radix. A reply's slots are copied as one item, because numpy's inner loop
otherwise ran over three elements. These parts were not timed apart. The findings of all 656 queries were byte for byte the same.

| CPU µs a query, three alternating runs, each the best of six passes | Before | After |
|---|---|---|
| The peers' workload, 120 silos, batches of 64 | 381; 349; 384 | 296; 325; 308 |
| Standard mix, 120 silos, batches of 10 | 383; 370; 376 | 365; 355; 350 |
| The same replies repeated for 2,640 silos | 2,054; 1,906; 1,901 | 1,732; 1,726; 1,608 |

Before it, a saturated aggregator spent about 1.0 ms a query on the peers' workload, and the three stores 0.25. One profile of 4,615 samples, callees included:

| Work | Share |
|---|---|
| Composition; of it, grading; zlib; excerpts; the order of citations | 48%; 18%; 7%; 5%; 5% |
| Receiving frames; of it, new links' handshakes | 16%; 7% |
| The response; the save; the signature | 6%; 5%; 4% |

The profiler paused the process, which probably caused the handshakes. Garbage collection took about 5% under `perf`. A higher threshold was not tried: it would keep a failed batch's replies for longer.
Padding patterns to 4 terms instead of 8 would help only this workload, and split the standard mix into more groups.

## A longer turn

120 silos of 5,000 documents should take 18 CPU ms a query. Most of their cost is for each batch, so a longer turn was the last cheap way there.
These are alternating runs of the main job with faults at `232aa4a`, on an idle 32-core machine. Only `TURN_S` differs.

| Turn, ms | CPU ms a query, all silos | First answer's p50, ms | Its p99, ms |
|---|---|---|---|
| **25** | 20.2, 20.1, 20.2 | 53, 54, 51 | 89, 91, 101 |
| 33.3 | 17.8, 18.2, 18.0 | 58, 58, 59 | 107, 98, 97 |

The longer turn reaches the CPU target, and we rejected it. It saves 0.9 cores in the whole consortium and costs every question 6 ms. On separate machines,
the silos use 38 of the 55 cores that they may, but the median is at its limit of 100 ms.
