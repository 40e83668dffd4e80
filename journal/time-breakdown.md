# Where the time goes

The main job at full size: 2,700 real silos on separate machines, 40 ms from an operator with 96 cores, under the national mix with its bursts, 13 offline and 22 pausing silos.
The documents are a two-hundredth of the target's, 6.7M in all, because the full billion would need terabytes of disk. So a large silo's search is understated. [The runs](national-runs.md) have the machines and the questions.

## Method

`benchmarks.national.machines run` prints every figure here but the profiles, which come from [a sampler](experiments/service_profile.py).

- **Phases** are the roots' histograms, and those of a sample of the silos. Percentiles are interpolated within buckets. A reply counts when its leaf's report reaches the root.
- **A machine's time** is from `/proc/stat`. *Steal* is time for which the host ran other tenants. Sending is kernel time: system calls, soft interrupts, and the tunnel that carries a machine's packets.
- **A process's time** is its CPU time, and its wait for a CPU from `/proc/PID/schedstat`. For the rest it waits for a message or its disk.

## The limit

| Step | ms | How it was counted |
|---|---|---|
| Round trip to the silos | 40 | Given |
| Client, coordinator, root, leaf and store: four round trips | 8 | The least that these machines have is 2 ms |
| Two durable writes: release log and answer | 2 | Under 1 ms each |
| Composition of one query | 2 | 1.1 ms on the development machine |
| The wait for a tick, at p99 | 16 | A batch costs a silo 0.85 ms whatever it holds. With half of 288 cores for that, 2,700 silos afford one every 16 ms. |
| The silos' search of that tick | 16 | The last silo of a machine waits for all the others |
| **A first answer** | **84** | Half a tick less for the typical one |

For throughput, a query needs 2,700 searches of 17 µs, so 1,500 queries/s need 69 of the silos' 288 cores, and 2 for composition. Replies of 303 bytes enter an operator's machine twice, at the leaf and at the root:
1.6 MB a query, or 225 MB/s at each of 11 machines in a burst. Plain TCP between those machines carried 124 to 310 MB/s each way at once, with a median of 283. So **the bytes are the nearest limit**, at about 1,900 queries/s.

## Before this round of changes

Commit `b89a4cd9`, with 44 aggregators and 11 stores on 11 machines, and 75 silos on each of 36. One run, at 1,000 queries/s for 30 s. **A first answer took 2,578 ms at p50, 31 times the limit, and 13.5% were refused.**

| Phase, ms | p50 | p90 | p99 |
|---|---|---|---|
| In the root's queue | 82 | 397 | 1,555 |
| From the send until the first silo has replied | 94 | 160 | 275 |
| Until half have | 239 | 459 | 1,262 |
| Until 90% have | 394 | 1,405 | over 2,000 |
| From the quorum (279) until the last awaited silo has: the long tail | 429 | 988 | 1,960 |
| Composition | 8 | 32 | 102 |
| Save | 50 | 217 | 1,051 |
| In the root, in all | 1,331 | over 2,000 | over 2,000 |
| Within the above, a silo's work on a batch; its log's write | 6; 4 | 35; 25 | 854; 313 |

| Median machine, % of its CPUs | Computing | Kernel and sending | Disk | Steal (worst machine) | Idle |
|---|---|---|---|---|---|
| Aggregators and a store | 38 | 27 | 1 | 8 (42) | 25 |
| Silos | 39 | 16 | 4 | 6 (43) | 33 |
| Coordinators | 15 | 17 | 0 | 30 | 39 |
| Clients | 26 | 8 | 0 | 13 (26) | 52 |

The median aggregator computed for 62% of the time, spent 14% in the kernel, and waited 7% for a CPU. Of its CPU time, receiving reports took 21%, sending them 13%, and composition only 7%.
An idle one used 14% of a core for its links. The median silo used 5% of a core and waited 11% for one; the worst waited 82%. Only a fifth of a silo's CPU time was search.

**Why the last were last: a slower machine, and then more work.** One to three of the 36 silo machines lost 40% of their CPUs to steal, and were under 17% idle. A batch took 444 ms at p50 on the worst, and 6 on the median one.
Their silos are spread over all leaves, so every leaf's reports trickled, and every first answer waited. Roots took the silence for broken links, and made 11,503 resends for 7,982 batches.
Silos thus got 2.8 times the frames that the ticks need, and the slow ones never caught up. At 500 queries/s the silos used the same 143 cores, and p50 was 0.6 to 0.9 s until the first burst and 1.4 to 2.5 s after it.

So the machines were busy with work that the coordination made, and more aggregators added to it: 30 had carried 500 queries/s. The changes to try, in order, are no resend or wait for a silo that is slow but alive,
one pass over all of a tick's reports, separate roots and leaves, fewer stores, cheaper idle links, and then fewer bytes.

## With separate roots and leaves

Commit `13e1b937`: 22 leaves, 30 roots and 3 stores, and 60 silos on each of 45 machines. One run of 100 s at 1,000 queries/s, with all six events. **p50 was 422 ms, 5 times the limit, and p99 1,479 ms. Two of 114,858 were refused.**
A run of 40 s before it, while three of the operator's machines had 30 to 40% steal, had a p50 of 571 ms and a p99 of 5.2 s.

| Phase, ms | p50 | p90 | p99 |
|---|---|---|---|
| In the root's queue, a batch's oldest query | 81 | 98 | 123 |
| From the send until the first silo has replied | 154 | 194 | 238 |
| Until half have | 190 | 247 | 347 |
| Until 90% have | 244 | 336 | 474 |
| From the quorum (209) until the wait ends: the long tail | 63 | 121 | 192 |
| Composition | 13 | 31 | 59 |
| Save | 27 | 63 | 159 |
| In the root, in all | 397 | 581 | 998 |

| Median machine, % of its CPUs | Computing | Kernel and sending | Disk | Steal (worst machine) | Idle |
|---|---|---|---|---|---|
| Roots and leaves | 29 | 20 | 0 | 2 (6) | 49 |
| Silos | 27 | 9 | 2 | 1 (54) | 60 |

**The machines now mostly wait, for each other.** One tick for all makes every phase a burst: 60 silos wake on 8 cores, each hop moves a tick's bytes at once, and a leaf builds 30 reports in 25 ms. 13% of the sections missed their leaf's tick, which costs 100 ms.
The last were again the silos of two machines with over 50% steal. They stayed more than 2.5 s behind, which is the likely reason why only 47% of the answers were complete within 3 s.

## With bounded resends

Commit `b7322318`: 22 leaves, 28 roots and 5 stores, and 60 silos on each of 45 machines. One run of 40 s at 1,000 queries/s from cold clients, without events.
**p50 was 409 ms and p99 763 ms, which is 9 times the limit.** Nothing was refused or resent, and 99.87% of the answers were complete within 3 s.

| Phase, ms | p50 | p90 | p99 | p99 in 145 s with six events |
|---|---|---|---|---|
| In the root's queue, a batch's oldest query | 81 | 97 | 117 | 167 |
| From the send until the first silo has replied | 181 | 231 | 249 | 334 |
| Until half have | 193 | 247 | 341 | 753 |
| Until 90% have | 235 | 343 | 485 | over 2,000 |
| From the quorum (206) until the wait ends: the long tail | 39 | 129 | 220 | 768 |
| Composition | 12 | 32 | 56 | 59 |
| Save | 13 | 33 | 71 | 346 |
| In the root, in all | 350 | 488 | 500 to 1,000 | over 2,000 |
| Within the above, a batch's arrival at a silo, beyond the link's minimum | 36 | 139 | 246 | over 1,000 |
| A silo's work on it; its log's write | 8; 5 | 34; 27 | 129; 95 | 87; 66 |

| Median machine, % of its CPUs | Computing | Kernel and sending | Disk | Steal (worst machine) | Idle |
|---|---|---|---|---|---|
| Roots and leaves | 19 | 18 | 0 | 11 (17) | 53 |
| The same, with a store | 20 | 21 | 1 | 4 (9) | 53 |
| Silos | 19 | 9 | 3 | 11 (45) | 57 |
| Coordinators | 10 | 16 | 0 | 32 | 42 |
| Clients | 19 | 6 | 0 | 9 (37) | 63 |

The median root was 42% busy, a leaf 30% and a store 41%. Aggregators used 18 cores, against 33 before, and silos 92 against 144. The last silos were again those of machines with 35 to 65% steal, where a batch took 27 ms at p50 instead of 8.

## With early reports

Commit `bcb1329d`, the release's aggregators, on the same counts of machines and processes. One run of 165 s at 1,000 queries/s from cold clients, with all six events.
**p50 was 325 ms and p99 629 ms, which is 7.5 times the limit.** Nothing was refused, and 99.66% of the answers were complete within 3 s.

| Phase, ms | p50 | p90 | p99 |
|---|---|---|---|
| In the root's queue, a batch's oldest query | 81 | 97 | 117 |
| From the send until the first silo has replied | 139 | 174 | 199 |
| Until half have | 142 | 185 | 235 |
| Until 90% have (never, during the provider's outage) | 199 | 333 | |
| From the quorum (148) until the wait ends: the long tail | 65 | 102 | 192 |
| Composition | 11 | 29 | 49 |
| Save | 15 | 32 | 72 |
| In the root, in all | 307 | 434 | 500 to 1,000 |
| Within the above, a batch's arrival at a silo, beyond the link's minimum | 30 | 118 | 241 |
| A silo's work on it; its log's write | 8; 5 | 22; 18 | 58; 42 |

| Median machine, % of its CPUs | Computing | Kernel and sending | Disk | Steal (worst machine) | Idle |
|---|---|---|---|---|---|
| Roots and leaves | 19 | 18 | 0 | 7 (42) | 54 |
| The same, with a store | 18 | 22 | 1 | 5 (15) | 51 |
| Silos | 21 | 8 | 2 | 3 (20) | 64 |
| Coordinators | 10 | 16 | 0 | 6 | 68 |

The median root was 40% busy, a leaf 28% and a store 42%. Aggregators used 17 cores, and silos 98. About 0.1% of the TCP segments were retransmitted.

## Before the half ticks

Commit `8cd5df74` with the sampler, on the same counts of machines and processes. One run of 140 s at 1,000 queries/s from cold clients, with all six events.
**p50 was 332 ms and p99 875 ms, which is 10 times the limit.** One call was refused, and 99.27% of the answers were complete within 3 s.

| Phase, ms | p50 | p90 | p99 |
|---|---|---|---|
| In the root's queue, a batch's oldest query | 80 | 97 | 118 |
| From the send until the first silo has replied | 136 | 166 | 200 |
| Until half have | 140 | 190 | 248 |
| Until 90% have (never, during the provider's outage) | 174 | 238 | 348 |
| From the quorum (149) until the wait ends: the long tail | 57 | 96 | 169 |
| Composition | 13 | 31 | 49 |
| Save | 13 | 29 | 61 |
| In the root, in all | 301 | 413 | 694 |
| At the caller | 332 | 454 | 875 |
| Within the above, a silo's work on a batch; its log's write | 7; 3 | 22; 16 | 68; 44 |

| Median machine, % of its CPUs | Computing | Kernel and sending | Disk | Steal (worst machine) | Idle |
|---|---|---|---|---|---|
| Roots and leaves | 23 | 19 | 0 | 4 (11) | 52 |
| The same, with a store | 24 | 22 | 1 | 3 (7) | 50 |
| Silos | 26 | 8 | 3 | 3 (27) | 60 |
| Coordinators | 14 | 18 | 0 | 15 | 54 |

The median root was 46% busy, a leaf 35%, a store 50% and a coordinator 46%. Aggregators used 21 cores, silos 110, and clients 10 with their checks.

**Why the last were last.** Of 9,965 calls over 500 ms, only 2,246 took that long in a root. The others waited in a client process or a coordinator: 2,975 were sent over 100 ms late, and 656 were a member's first call.
Of those in a root, 779 followed the provider's outage, 576 a leaf's pause, about 370 a root's death and 258 the provider's return. So the work goes to the clients, to failover, and to the tick, in that order.

## With hedges and aligned clocks

The same counts of machines and processes, at 1,000 queries/s from cold clients, with all six events. Cells are p50, p90 and p99 in ms. The last two loads had an early send and a rule for silent silos, which were then deleted.

| | [Tenth run](national-runs.md#the-tenth-run), 140 s | [Eleventh](national-runs.md#the-eleventh-run), last load | Its first load |
|---|---|---|---|
| **At the caller, p50 and p99** | **315, 551** (6.6 times the limit) | Lost | **338, 1,171** |
| Complete within 3 s | 99.94% | Lost | 85.4% |
| In the root's queue, a batch's oldest query | 79, 97, 117 | 80, 97, 115 | 80, 97, 119 |
| From the send until the first silo has replied | 145, 188, 200 | 145, 188, 199 | 160, 195, 244 |
| Until half have | 146, 189, 218 | 147, 191, 233 | 167, 212, 334 |
| Until 90% have | 168, 199, 330 | 179, 240, 416 | 200, 386, 1,175 |
| From the quorum until the wait ends: the long tail | 54, 75, 135 | 61, 90, 113 | 57, 97, 355 |
| Composition | 14, 32, 56 | 13, 30, 49 | 14, 33, 63 |
| Save | 18, 35, 73 | 15, 32, 65 | 18, 44, 130 |
| In the root, in all | 299, 371, 639 | 301, 363, 687 | 323, 498, 1,414 |
| A machine of roots and leaves, %: computing; kernel and sending; steal; idle | 26; 20; 1; 53 | 23; 20; 5; 51 | 26; 21; 9; 41 |
| A machine of silos, %: the same; disk | 25; 8; 1; 64; 2 | 25; 8; 3; 61; 2 | 25; 8; 3; 60; 2 |
| The worst steal of a machine of silos, % | 20 | 55 | 57 |

The roots' percentiles are interpolated within wide buckets, so their p99 can exceed the caller's. In the tenth run, the median root was 50% busy, a leaf 40% and a store 51%. Aggregators used 23 cores, and silos 109.

## What stands in the way

The machines are half idle and wait for each other, but a burst leaves them little slack. The typical answer is still 3.7 times the limit: it waits for its tick, and then for the slowest silos until a cutoff about 200 ms after its send.

| Obstacle | Measurement | What to try |
|---|---|---|
| The first 1.3 s of a provider's outage | 1,541 and 1,649 answers over 500 ms, which is alone the 1% that p99 allows. Without them, both loads had under 0.6% in their roots. | A quarter of the silos and two leaves are gone, so the quorum needs the resends. Its p99 was 479 and 904 ms then. [Not waiting for silent silos](failover.md#a-providers-outage) did not help. |
| Steal | Three loads without events had a p99 of 500 to 529 ms at 4 to 7% steal. The tenth run's first 100 s, at 1%, had 0.3% over 500 ms in the roots, with four events. | Dedicated machines |
| A starved machine of silos | One with 60% steal cost 0 to 7% of the answers their completeness | A real member does not share 8 cores with 59 others |
| A provider's return | It takes the stores from about 60% busy to 85 to 96%. In [one load of twelve](national-runs.md#the-fourteenth-run) they stayed saturated. | A profile of a store during the return |
| The tick | It costs 50 ms on average. [Half of it](ticks.md#ticks-of-50-ms) took a third more of the silos' CPU time, and lost. | A silo's batch is [at 1.9 times its roofline](silo-national-cost.md) |
| Bytes | A burst needs about 190 MB/s into each of the operator's machines, which carry 124 to 424 | [Lossless cuts](ticks.md#not-built) would save about 6% |
