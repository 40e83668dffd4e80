# Ranking in two stages

## Problem

At `601d739`, patterns were 38% of the standard mix's questions and three quarters of a large silo's search time. Frequent words took about
65 ns for each tile of 512 passages, where reading their bitmaps once takes 18.

The silo has 3M documents, or 3.6M passages in 12 segments on disk. The machine was busy (AMD Zen 5, virtualized, load 12 to 25 on 32 CPUs), so
the variants of a comparison **ran at once on one core**, and each counted its own CPU time. A figure is the mean over 300 questions of a kind, each at its
best of three passes, for the ranking alone. Every variant gave the same rankings. `perf` sampled kernels that were compiled with line tables.

## Roofline

| Operation | ns, on two of the cores |
|---|---|
| A cache line of a bitmap, in sequence; scattered at a density of 10%; anywhere | 3; 13; 24 |
| Adding that line to 512 scores of 16 bits, from the L1 cache | 4 to 9 |
| Loading, clearing and comparing those scores | 5 to 11 |
| Adding a posting to a score | 0.4 to 1 |
| A mispredicted branch | 12 |

Frequent words read 17,600 lines in sequence, 32,000 postings and 3,400 scattered lines, or about 120 µs of memory time. They take 360 to 400 µs, of which the
tiles take over half. **So the arithmetic is the limit,** where we had assumed that the memory was.

An exact search cannot read much less. The third best of 3.6M passages has about five of six words, so that a passage without the rarest word can still win.
Starting from the final threshold, which no order of the segments can beat, read only 17% fewer lines.

## Options

Each cell is the variant's time as a share of `601d739`'s in the same run, which was 485 to 720, 880 to 1,100 and 170 to 255 µs.

| Variant | Frequent words | Typology | Pattern |
|---|---|---|---|
| 1. Scan a few bitmaps, and probe the others for the candidates of a whole segment; clear each tile as it is read | 0.85 | 0.85, 1.10 | 0.65, 0.70 |
| 2. One byte a passage, for a whole segment at once, and exact scores for the last candidates | 0.64 | 0.74 | 0.57 |
| 3. The same in blocks of 32,768 passages | 0.64 | 0.64 | 0.79 |
| 4. The same, with 16 postings converted at once and all lists joined | 0.53, 0.53 | 0.49, 0.61 | 0.40, 0.49 |
| 5. Variant 1 with the postings of variant 4; a deferred list's bound joins its term's last bitmap | 0.60 | 0.63 | 0.50 |
| **6. The same, in chunks of 48 tiles instead of 32** | 0.57 | 0.61 | 0.41 |

**Bytes are 7% faster on frequent words, and were dropped.** A rounded sum cannot tell a tie from a win, so every passage that ties with the last result needs an exact
score. Documents from one template tie by the thousand. On 10,000 documents of equal length, variant 4 took 16.9 µs, against 6.7 before and 4.1 to 5.1 for the kept one. It is
[a patch](experiments/byte-sums.patch) for `ee944d8`, to be timed with `benchmarks.silo_load --by-kind`.

For the same reason, lists stay deferred only while the searches in them have cost less than reading them would have.

**How many bitmaps to scan** is learned during the search: a cutoff that left over one candidate in four tiles is not used again with that number. A model of independent
terms would need no trials, but the words of a real pattern are not independent. A search has about 30 such trials.

The price is in small silos. At 5,000 long documents, frequent words take 11 to 13 µs instead of 10, and a typology 18 to 21 instead of 16, with the call from Python.

## The whole search

With the [changes to subjects](subject-lookups.md#a-second-pass-at-3m-documents), in four runs of 2,000 questions in batches of ten, each beside `601d739` on one core:

| | `601d739` | `be7db63` |
|---|---|---|
| Standard mix, CPU µs a query | 371, 438, 407, 356 | 244, 279, 238, 244 |
| Its batches' p99, CPU ms | 9.2, 10.0, 9.3, 6.8 | 4.9, 5.2, 4.9, 4.9 |
| Heavy mix, CPU µs a query | 467, 568, 649, 423 | 369, 460, 373, 345 |
| Its batches' p99, CPU ms | 10.0, 12.2, 14.0, 7.7 | 6.5, 9.5, 6.4, 6.5 |

A whole silo process (`benchmarks.silo_process`, standard mix at 400 queries/s) took 938, 855 and 936 µs a query at `601d739`. Alternating with it, `0288c43` took 616 and 677,
and 827 under `perf`. It also has other changes to the silo, and its own import of 3M documents. The kernels are two thirds of that time.
Compiled for AVX2 only, the ranking takes 0.85, 0.57 and 0.61 times as long as before, in one run.

All these figures have BM25's b = 0.75. At 1M documents, the later b = 0.5 changed the three kinds' times by less than the noise, of about 10%.

## Wrong guesses

- **Two stages alone gained almost nothing.** The probes are cheap, but the postings and the masked additions were most of the time.
- **Postings were slow for their instructions, not for their stores.** An earlier version loaded four before storing any, on the theory that the virtual machine does not
  reorder the two. A plain loop takes 0.4 to 1 ns. Ours took 3.5 to 4.5, for 15 to 25 instructions and a mispredicted branch at the end of each list in each chunk.
- **Scores for a whole segment do not stay in the L2 cache,** because the bitmaps stream through it.
- Prefetching 8 or 96 tiles ahead instead of 32, and allowing a candidate in 2 to 10 tiles, changed at most 9%, with no consistent sign.
- Prefetching the start of a segment's bitmaps, and not prefetching a whole batch's postings in a large silo, changed under 5%.

## Inexact rankings

[A third of 0.1.0's time](idle-machine-runs.md#34m-documents-on-4-cores) needs a search that is twice as fast, so we tried giving up exactness. **No variant was kept.**

The silo has 1.7M documents in 7 segments, at `66536a5`. Each cell has three alternating runs on one core of a busy machine, in CPU µs a query of the whole search.
Each batch of ten counts at its best of three passes. A kind has 400 questions, and a mix 2,000. Equal work varied by up to 1.5x for these kinds.

| Variant | Typology | Standard mix | Heavy mix | Same top three: typology; frequent words |
|---|---|---|---|---|
| Unchanged | 360, 467, 302 | 178, 205, 216 | 193, 236, 262 | |
| Rank by the 16 rarest terms, cues included, and rescore 16 results | 230, 304, 344 | 173, 179, 166 | 175, 241, 209 | 95%; 99.9% |
| By the 8 rarest ([the patch](experiments/rarest-terms.patch)) | 181, 222, 164 | 113, 138, 122 | 187, 223, 172 | 84%; 99% |
| By the 4 rarest | 180, 195, 228 | 127, 113, 103 | 173, 188, 209 | 74%; 86% |
| Scan only for bounds above 1.25 times the threshold | 353, 393, 261 | 160, 201, 128 | 192, 244, 177 | 76%; 65% |
| A deferral factor of 30 instead of 10, which is exact | 314, 561, 405 | 155, 219, 138 | 212, 201, 181 | 100%; 100% |
| Rank one segment of the 7, to estimate the limit of any such change | 131, 112, 90 | 99, 110, 75 | 178, 180, 143 | |

Eight terms take about 0.6 times as long on the standard mix, and no check of a planted holder failed. But they replace one in six passages of a typology,
and the quality sets were not run with them. Even a ranking that is seven times cheaper only halves the standard mix, and takes a quarter off the heavy one.

**We had guessed that narratives pay for postings.** The load's narratives only rank their subjects' records, so no variant changed their results. They take 520 to 630 µs,
about half of the heavy mix, and that is [their subjects](subject-lookups.md). Typologies and frequent words are about half of the standard mix.

Compiled for AVX2 and run at once on one core, a typology takes 597 µs instead of 344, frequent words 475 instead of 236, and a name 158 instead of 156.
The standard mix takes 231 instead of 148. AVX2's 16 registers could not hold a tile, before [coarse scores](coarse-scores.md) halved it.

## Not built

Ranking by the presence of words, and ordering only 16 results by their frequencies, would need no postings for frequent words and about half the lines. It changes
which passages a large silo releases, and the quality sets are too small to show whether that is a loss. A bound that is only probable would let pages overlap.
