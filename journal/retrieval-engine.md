# Retrieval engine: frequency bitmaps over length-sorted passages

Every silo serves every query, so a bank with 20 million documents needs 400 searches a second. At 69 to 84 CPU
ms each, tantivy needs about 30 cores for that. The target was four cores and a p99 of 100 ms.

Figures are from a 32-core AMD EPYC VM that other jobs kept at a load of 15 to 50, with generated 100-word
documents and the top 3. The same code varied by up to 1.6x between runs.

## Options

| Scorer | Bytes a passage for the 219 terms in over 2% of passages | CPU ms for 4-8 frequent words, 1M passages |
|---|---|---|
| tantivy | not measured; 230 for its whole index | 3.7-5.5 (the 20M figure over 20) |
| A `uint8` impact column for each frequent term, with MaxScore | 219 | 1.4 (`experiments/retrieval_byte_columns.py`); 0.55 for a tuned prototype on other data |
| The same, plus 2-bit upper bounds | 274 | 0.32 for a prototype on other data; not rebuilt |
| **Frequency bitmaps** | **33** | **0.21-0.26** |

A byte column is wide because the impact mixes the term's frequency with the passage's length. Sorting a segment's
passages by length class takes the length out: within a class, the impact depends on the frequency alone. A term
is then a few sets ("at least once", "at least twice", ...), each adding one constant. A set with at least 1 in 128
passages is a bitmap, and the rest is a posting list. With AVX-512, adding a bitmap to 32 scores is one masked
addition. The result is exact, so there is no second, rescoring structure; byte columns
would have taken 3.7 GB more at 20M.

The price is quantized lengths (eight classes a doubling; a test keeps the top 10's scores within 6% of
floating-point BM25) and 200 lines of LLVM IR, because numba cannot express a bit mask as a vector condition. The IR
is portable: compiled for AVX2 it passed the same tests, and cost 3.7 ms a query against 1.9 ms.

## Result at 20M documents

Mean CPU ms a query, reply included, in three alternating runs:

| Query | tantivy | numba | Index bytes of its terms | Time to read them at 19 GB/s |
|---|---|---|---|---|
| The 20/70/10 mix | 83, 84, 69 | 2.8, 2.3, 1.9 | | |
| Identifier | 1.9, 2.3, 1.8 | 0.11, 0.08, 0.05 | | |
| Pattern | 41, 74, 47 | 2.4, 1.7, 1.5 | 7.8 MB | 0.4 |
| Frequent words only | 110, 79, 74 | 3.6, 2.4, 2.6 | 19 MB | 1.0 |
| The same, in one week | 212, 186, 188 | 5.9, 3.5, 3.3 | | |
| Narrative | 361, 247, 267 | 8.7, 5.5, 5.1 | 111 MB | 5.9 |

tantivy's identifier figure is mostly Python building a query for each of 25 segments; one tantivy index would
answer in 0.05 ms. That overhead is 3% of its mix.

Narratives run at the speed of reading their terms once, because pruning pays for the arithmetic. Short questions
are 2.5 to 4x above it: whatever the term count, 40 MB of scores are cleared, loaded and reduced in the L1 cache.
8-bit scores would halve that and need a rescoring pass. That was not tried, since the mix uses one core.

Open-loop at 400 queries/s for 30 s, in batches of 8, with 1,000 imports and 10 retractions a second:

| CPUs | p99, ms | Cores used | Wrong or truncated |
|---|---|---|---|
| Pinned to the 4 idlest | 68, 52, 69 | 1.6-1.8 | 0 |
| The same, before the benchmark called `gc.freeze()` as a silo does | 94, 178, 79 | 1.5-1.6 | 0 |
| Not pinned, also before | 44, 34, 48, 51, 105 | 1.3-1.7 | 0 |
| Pinned to 4 that other jobs also used, seven runs | 79 to 2,658 | 0.9-1.5 | up to 39% |

In the three of those seven that recorded it, the threads waited 108 to 179 s for a CPU, and queries ran into
their 2.5 s deadline. No run had four dedicated cores. Resident memory was 17 GiB, nearly all page cache.

## What each change gained

Kernel CPU ms at 2M documents with plain IDF. All variants were loaded in one process and alternated batch by batch,
after separate processes proved too noisy to rank them.

| Variant | Pattern | Frequent words | Narrative | 512 terms |
|---|---|---|---|---|
| First version | 0.204 | 0.469 | 1.42 | 30.6 |
| Surviving tiles as a bit mask, not a list | 0.196 | 0.464 | 1.41 | 31.3 |
| At most 8 bitmaps in a pass | 0.196 | 0.460 | 1.42 | 19.7 |
| Prune only once the remaining bound is half the threshold (**kept**) | 0.209 | 0.431 | 1.40 | 19.3 |
| Kept, without pruning | 0.237 | 0.530 | 1.94 | 18.8 |
| Kept, without prefetching bitmaps | 0.246 | 0.498 | 1.76 | 22.9 |
| Kept, without prefetching postings | 0.229 | 0.431 | 1.60 | 18.3 |
| Kept, prefetching 16 bitmaps ahead, not the next chunk | 0.202 | 0.413 | 1.98 | 15.2 |
| Kept, prefetching surviving tiles too | 0.209 | 0.427 | 1.34 | 19.3 |

The bit mask came from a wrong guess, that a data-dependent store serialized the tiles. It stays because it is shorter.

## Small silos

With 10,000 documents the interpreter and cache misses dominate, so a batch is three kernel calls, and a table of raw
addresses lets one call reach every segment. CPU µs a query over 40 collections, with the L2 cache flushed before
each batch, in three alternating runs:

| Queries in a batch | 1 | 8 | 16 | 64 |
|---|---|---|---|---|
| tantivy | 218-237 | 107-137 | 102-124 | 75-117 |
| numba | 68-75 | 19-24 | 15-19 | 12-14 |

The top 10 cost 32 to 38 µs. About 55 µs a batch is Python; one call on raw buffers could save most of that, which is
under 2 µs a query at the batch sizes of a busy cluster. Neither bitmaps for rarer terms (64 passages, not 1,024) nor
prefetching a whole batch's dictionary slots made a measurable difference.

## The costliest plan

Unbounded, 512 frequent terms cost 19 to 53 ms at 2M documents, so ten times that at 20M. Two limits count work, not
time, so that a paused process truncates nothing by itself. Ranking drops the most frequent terms beyond 20 million
postings; its effect on quality was not measured, and no plan of 128 terms or fewer reaches it at 20M. Phrase checks
cannot be approximated, so there the query is reported as truncated. At 20M, 512 terms cost 51 ms, 64 common names with
384 terms 128 ms, and 64 phrases of the most frequent words were truncated after 163 ms.

## Failures

- Coercing every integer argument to `int64`, to compile fewer copies, made each hash above 2^63 compare unequal, so half
  the terms vanished. The exhaustive oracle agreed with the wrong result, because it shares the dictionary. The plain
  Python BM25 and the example cases caught it, so all three stay in the tests.
- At 20M the planted document of a narrative was in the top 3 for only 51% of 600 narratives. The guess was that
  background passages with many common words displaced it, but reranking the top 64 by their best sentence gave only 56%.
  The cause was the generator: its 13 template words ("paid", "listed") occurred only in planted documents, so they were
  among the rarest terms, and other rings with the same template matched more of them. With each of those words in 0.23%
  of the documents, the unchanged engine found all 600.
