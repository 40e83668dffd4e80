# A silo's search time against 0.1.0

The aim was a third of the CPU time of `28f1b5c`, and it is missed. **With 20% narratives, the search takes about 0.85 times as long
once its names are cached, and 2.7 times as long when every name is new.** Ranking is faster, but silos now also normalize words,
compute the pattern's features and confirm names, which the enclave did once or nobody did.

## The first version

`experiments/search_cost.py` runs at both commits. The figures are CPU ms a query in `Collection.search`, at 1 million documents of
1.7 KB in batches of ten, from three alternating runs on a saturated 32-core machine. They omit the release path, where larger batches gain.

| Questions | `28f1b5c` | First version |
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

## Names in narratives

Three quarters of the mix's time went to subjects, and nearly all of its tail. Most parties of a narrative are brands and headings, such as
`Credit Reporting Agencies`, whose words are together in thousands of passages, each about 2 µs to decode. Every answer waits for the slowest silo.

The table gives CPU ms a query in three alternating runs, and the median p97 of a batch of ten, on one core of a saturated machine. The 2,000
questions are distinct. *Uncached* clears the subject cache before each batch, and *repeated* asks all questions again, which is the best case.

| Documents; narratives | `28f1b5c` | First version | Now, uncached | Now, first pass | Now, repeated |
|---|---|---|---|---|---|
| 1M; 20% | 0.59, 0.56, 0.55; 11 | 1.44, 1.70, 1.38; 58 | 1.42, 1.66, 1.49; 60 | 1.06, 1.28, 1.13; 47 | 0.47, 0.46, 0.47; 9 |
| 1M; 5% | 0.35, 0.28, 0.29; 6 | 0.67, 0.62, 0.57; 19 | 0.72, 0.79, 0.52; 21 | 0.59, 0.54, 0.48; 16 | 0.39, 0.41, 0.35; 7 |
| 3,000; 20% | 0.04, 0.03, 0.03; 0.7 | 0.50, 0.49, 0.45; 15 | 0.54, 0.50, 0.54; 17 | 0.39, 0.35, 0.36; 12 | 0.19, 0.18, 0.15; 4 |
| 3,000; 5% | 0.02, 0.01, 0.01; 0.3 | 0.22, 0.16, 0.21; 8 | 0.23, 0.23, 0.24; 9 | 0.16, 0.15, 0.22; 7 | 0.11, 0.09, 0.12; 2 |

The first version kept 64 compiled subjects; uncached, its first row was 1.77, 1.56 and 1.80. The replies to about 6,000 questions were
byte for byte the same before and after, at both sizes, and so were the figures of the three quality sets of names. The last three changes below came after that check.

| Change | Its own gain, from single noisy runs unless stated |
|---|---|
| Cache a subject's candidates and the mentions read in them | 1.3x on the first pass, and 3.2x when repeated (first row above) |
| Hash a word's edits with one matrix product, and skip runs of text that lack a required word | Narratives in the small silo, 1.73 to 1.43 ms |
| Prefetch whole passages, and require both parts of a split word in the postings | 13% of the subject kernel, relative to ranking in the same run. I had expected 30% |
| Cache 2,048 names, not 1,024, and candidate lists of any usual length | The 6,070 real narratives have 1,311 distinct names, so a second pass had gained only 12%. A repeated subject now takes 1.1 ms, against 8.8 |
| Hash the 35 or so near birth dates without parsing each | Compiling a name with a birth date, 0.73-0.80 to 0.32-0.42 ms |
| A name counts as 256 term columns when a batch asks to run on the event loop | Not measured. Silos of up to 400,000 documents had blocked their loops for 35 to 100 ms |

**Why candidates are cached, and not records.** The question's other words decide which sentence and record are cited, and no two narratives
are equal. Scores therefore left the scan for a kernel of their own, and grading runs again on remembered mentions. A cache for each snapshot
would be simpler, but two retractions a second would keep it empty. An entry instead holds while its candidates are live and a search of only the
added segments finds none. A silo that imports a brand's name every second therefore gains nothing for that name. Questions with a date filter are not cached.
The cache takes an estimated 75 MB when full, and adds a [timing channel](../docs/threat-model.md#timing).

## What is left

| Stage, ms a query at 1M documents with 20% narratives | Uncached | Repeated |
|---|---|---|
| Subject kernel | 0.45 | 0.02 |
| Subjects in Python: compiling, confirming and ordering | 0.35 | 0.08 |
| Decompressing and scoring candidates | 0.09 | 0.02 |
| Ranking | 0.17 | 0.17 |
| Pattern features | 0.05 | 0.05 |
| Excerpts and the rest | 0.07 | 0.07 |

The estimated roofline is 0.1 ms, so these are 12 and 4 times above it. A whole silo process of 1,000 short documents takes 3.5 ms a batch of ten
(`benchmarks.silo_load`): 53% in the interpreter, 15% in the operating system and 14% in kernels.

- **A new name can take 400 ms.** About 15 of the narratives' 1,771 subjects took over 100 ms, and seven truncated the query. Most are a sentence in title case, or
  an initial with an ordinary word (`I. Sec`). A misspelled brand (`WELLAS FARGO`) has no exact record, so no passage can be skipped by its date. Three exhaust
  the kernel's work limit, which is not cached.
- **A second scan.** When fewer than ten of 20 candidates are confirmed, the kernel runs again for more. That was half of the kernel's time for 13 costly names.
- Terms for pairs of adjacent name words would remove most of the scan, for a larger index. Not built.

## Removed engines

`experiments/tantivy_engine.py` ranks in 0.44 to 0.63 ms at 150,000 documents, where the whole search takes 0.16.
`experiments/hybrid_retrieval.py` shows what removing the hybrid option loses. It released 96.6% of SciFact's relevant abstracts from
120 random silos, against 91.5%, and 83.2% against 77.0% from topical ones. Its scan [grows with the silo](hybrid-retrieval.md), so no full-size member could use it.
