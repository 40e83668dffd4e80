# A silo's search time against 0.1.0

The aim was a third of the CPU time of `28f1b5c`. **The search itself became about twice as slow.** Ranking is faster, but silos now
also normalize words, compute the pattern's features and confirm names, which the enclave did once or nobody did.

`experiments/search_cost.py` runs at both commits. The figures are CPU ms a query in `Collection.search`, at 1 million documents of
1.7 KB in batches of ten, from three alternating runs on a saturated 32-core machine. They omit the release path, where larger batches gain.

| Questions | `28f1b5c` | Now |
|---|---|---|
| Mix with 5% narratives | 0.20, 0.25, 0.26 | 0.52, 0.45, 0.45 |
| Mix with 20% narratives | 0.49, 0.49, 0.40 | 1.01, 0.84, 0.74 |
| Pattern | 0.17, 0.22, 0.23 | 0.24, 0.22, 0.17 |
| Frequent words | 0.35, 0.36, 0.24 | 0.42, 0.32, 0.30 |
| Narrative | 1.39, 1.21, 1.26 | 3.74, 2.97, 2.81 |
| Identifier or name | 0.009, 0.013, 0.014 | 0.34, 0.42, 0.19 |
| Four words at 10,000 documents, in batches of eight | 0.015, 0.011 | 0.066, 0.048 |

**The term limit by itself.** Ranking a narrative by the 16 rarest of its 32 terms, and rescoring 16 candidates, took 0.41, 0.38 and
0.44 ms against 0.86, 0.77 and 0.91, with p99 0.7 against 1.3 to 1.7. The top three agreed in 99.9% of 369 narratives' slots. Rescoring in fixed
blocks of 16 keeps pages disjoint, which a candidate count that grows with the page would not.

**What is left.** About 2.5 ms of a narrative goes to its parties. Most are brands and headings, such as `Credit Reporting Agencies`,
whose words are together in thousands of passages, each about 2 µs to decode. Terms for pairs of adjacent name words would remove that scan, for a
larger index. The estimated roofline of the mix is 0.1 ms, an eighth of today's time.

**Removed engines.** `experiments/tantivy_engine.py` ranks in 0.44 to 0.63 ms at 150,000 documents, where the whole search takes 0.16.
`experiments/hybrid_retrieval.py` shows what removing the hybrid option loses. It released 96.6% of SciFact's relevant abstracts from
120 random silos, against 91.5%, and 83.2% against 77.0% from topical ones. Its scan [grows with the silo](hybrid-retrieval.md), so no full-size member could use it.
