# Coarse scores in the scan of tiles

## Problem

A silo of 3.4M documents takes [0.56 times the CPU time of 0.1.0](idle-machine-runs.md#34m-documents-on-4-cores), against a target of a third.
In a profile of the whole process, the scan of tiles was the largest function, with 16%. No other kernel had 6%. **The target is still missed.**

The silo has 3.4M documents, or 4.1M passages in 13 segments. The machine was busy (AMD Zen 5, virtualized), so the variants of a comparison ran at once on one core,
and each counted its own CPU time. That was done three times. The standard mix has 3,000 questions, the heavy mix 2,000 and each kind 400, in batches of ten.
Every variant's replies and findings were the same, byte for byte.

## Coarse scores

[Sums of one byte](ranking-stages.md#options) had been dropped, because each passage that ties with the last result needed its own exact score. Now the bytes only select
words of 64 passages. The postings' sums keep 16 bits, and a selected word adds its bitmaps to them exactly, from the L1 cache. So a tie costs a vector operation, and the candidates do not change.
A tile takes 8 AVX-512 registers instead of 16.

| The whole search | Before, CPU µs a query | After, as a share |
|---|---|---|
| Standard mix | 331, 342, 402 | 0.95, 0.94, 0.94 |
| The same, in a second series | 338, 322, 370 | 0.93, 0.91, 0.96 |
| Heavy mix | 523, 544, 564 | 0.97, 0.97, 0.97 |
| Frequent words | 587, 481, 587 | 0.89, 0.92, 0.91 |
| Typology | 736, 622, 848 | 0.91, 0.91, 0.91 |
| Pattern with rare words | 176, 113, 193 | 0.98, 1.03, 1.03 |
| Narrative | 1,437, 1,237, 1,514 | 1.00, 1.00, 1.00 |
| Compiled for AVX2: standard mix | 600, 694, 536 | 0.80, 0.78, 0.78 |
| Its frequent words | 1,404, 1,256, 1,417 | 0.61, 0.72, 0.72 |
| Its typology | 1,713, 1,605, 2,046 | 0.71, 0.73, 0.74 |
| 5,000 documents: standard mix | 20, 28, 24 | 1.05, 1.04, 1.04 |

The price is 36 lines, and about 1 µs of a small silo's 180. We had expected more from halving the additions. But narrowing the postings' sums takes a fifth of the new scan,
and waiting for each bitmap's line about a seventh.

## Kernel changes that were not kept

Each figure is the change's own time as a share, over three runs. None gained 3% in all three.

| Change | Questions | Share |
|---|---|---|
| A fixed shift of 8 bits, instead of one that fits the cutoff | Typology | 1.01 to 1.03 |
| A selected word's exact sums in registers, with a second LLVM type | Standard mix | 0.99 to 1.01 |
| Narrowing with a signed clamp, meant to become one packing instruction | Standard mix | 1.00 |
| Also chunks of 28 tiles, to fit the L1 cache | Standard mix | 1.01 to 1.08 |
| Chunks of 64 tiles, and prefetching twice as many postings | Standard mix | 0.99 to 1.01 |
| Prefetching 10 tiles ahead; the start of each new bitmap; a third as many candidates | Typology | 0.98 to 1.06; 0.98 to 0.99; 0.99 to 1.00 |
| A deferral factor of 5; of 25 | Typology | 0.98 to 1.02; 1.03 to 1.09 |
| Prefetching two bitmaps for a candidate | Standard mix | 0.99 to 1.00 |
| Prefetching the terms of the next three segments, instead of the whole batch's postings | Standard mix | 0.97 to 0.99 |
| The subjects' `_prefetch_term` for the next four | Standard mix | 1.01 to 1.03 |
| Copying a code's entries four at a time | Narrative | 0.96 to 0.98 |
| No interleaving or runtime unrolling in LLVM; also masked loop tails | Heavy mix | 0.96 to 0.99; 1.01 to 1.08 |
| Inlining eight costly subroutines by force | Standard mix | 1.00 to 1.01 |
| No wraparound of negative indexes, by patching numba | Narrative | 0.98 |

## Process changes that were not kept

These ran in `benchmarks.silo_process` at 400 queries/s, with two cores for the large silo and for each of two silos of 5,000 documents.

**No helper thread at this size.** The three settings took turns of 0.5 s in one process, for three periods of 18 s. The CPU time that they save costs latency, which matters more.

| Setting | CPU µs a query | Reply's p50; p99, ms |
|---|---|---|
| **A helper for every 30M passages times queries** | 596, 617, 546 | 4.6; 10.2 |
| For every 60M | 590, 580, 491 | 5.9; 12.9 |
| Also three times the work on the event loop | 592, 588, 527 | 5.9; 12.2 |

**Huge pages for a small silo's interpreter.** We guessed that a batch's cold start is page walks. In one run, a silo took 1.04 times as long as its neighbour, 1.01 times after `MADV_COLLAPSE` on its heap,
and 0.99 times after the same on its mapped files. The heap then held 112 MiB, in each silo.

**Huge pages for segments after an eviction.** The share of the segments that was mapped with huge pages fell from 73% to about 40% in 25 minutes, probably because the machine reclaims idle pages.
Fresh copies of four segments, with 100%, took 0.95 to 0.97 times as long on both mixes. Evicting a random fifth of a segment three times left 48 to 57%, because a page fault reads
small pages. With `MADV_HUGEPAGE` on the mapping, it left 97 to 98%. But each major fault then reads at least 2 MiB while a query waits, and we did not measure that on a slow disk.
Check `FilePmdMapped` in `/proc/PID/smaps_rollup` before comparing two silos.

## The whole process

Coarse scores should save about 3% of the large silo's process, which **alternating runs could not show**. The figures are CPU µs a query, in runs of 6 s of the standard mix.
The scan is 1% of a small silo's time, so its figures mostly show the machine's varying speed.

| Series | Large silo, before | After | Small silo, before | After |
|---|---|---|---|---|
| With line tables, old version first | 530, 523, 593 | 645, 660, 637 | 185, 166, 191 | 218, 215, 208 |
| Without, in changing order | 566, 670, 532 | 576, 580, 608 | 179, 205, 152 | 162, 199, 185 |

| Percent of `perf`'s samples after the change, in one run of each mix | Standard mix | Heavy mix | 5,000 documents, standard mix |
|---|---|---|---|
| The search kernel | 57 | 60 | 15 |
| Of those: tiles; postings; candidates | 14; 5; 5 | 8; 3; 3 | 1; 1; 1 |
| CPython | 19 | 15 | 39 |
| Linux | 12 | 14 | 24 |
| Decompression | 3 | 3 | |

**Distance from the roofline.** Scaled to this silo, the [memory time of frequent words](ranking-stages.md#roofline) is about 135 µs, and they take 3 to 4.5 times that.
A person's name takes 370 to 450 µs, about three times its [estimate](subject-lookups.md#a-second-pass-at-3m-documents).
The target needs 40% less time in the whole process. A search kernel that is three times faster, and so at its roofline, would give 38%. The cost of each batch must therefore fall too.

## On an idle machine

3.4M documents on 4 cores without AVX-512, at 400 queries/s for 15 s. The versions of a row alternated. Figures are the whole process's CPU ms a query.

| Versions | Mix | Old | New |
|---|---|---|---|
| `232aa4a`, and `05c0c03` with coarse scores | Standard | 0.77, 0.86, 0.91 | 0.76, 0.77, 0.69 |
| | Heavy | 0.95, 0.92, 1.01 | 0.83, 1.02, 0.87 |
| `28f1b5c`, and `6f24017` | Standard | 1.32, 1.40, 1.42 | 0.64, 0.65, 0.71 |
| | Heavy | 1.74, 1.80, 1.80 | 0.80, 0.79, 0.90 |

The medians fell by about a tenth, to below the old range, so coarse scores stay. In the last two rows, `28f1b5c` gave 114 wrong answers, and `6f24017` none.
