# A workload whose right answers are known

## Problem

A latency counts only if the answer is right, and 120 corpora of up to 20 million documents fit on no
single machine. A load generator therefore cannot look answers up.

## Decisions

- **Truth comes from the seed.** Rings and their members depend only on the seed and the silo count.
  Background identifiers have other lengths or prefixes than planted ones, so none collides. A test compares
  this truth with an exhaustive search of small corpora.
- **Text is gathered, not joined.** Words are 16-byte cells, so one `take` and one `bytes.translate` build
  5,000 documents: 133,000 documents/s on one core. That met the need, and nothing else was tried.
- **Descriptions have one-sided truth.** A background document can legitimately resemble a described
  pattern, so a missing ring member is a wrong answer, and an extra one only lowers precision.
- **A fifth of the questions use only common words.** Planted patterns hold rare words, which would let
  pruning make retrieval look cheap.

## Mistakes

- **Ordinary words were rare.** The 13 other words of the pattern sentences ("paid", "several") occurred
  only in planted documents. In a silo of 20 million they became a narrative's rarest terms, and other
  rings' documents outranked the right one: it was in the top 3 for 51% of 600 narratives, and for 100%
  with each word in 0.23% of the documents. They are now in about 1.9% each; their median in 6,000 CFPB
  complaints is 2.6%. This changed the data after a miss, so no figure is comparable across it. Before,
  narratives had 12% precision. After, all question kinds together have 93%, but the match rule was replaced
  at the same time, and the two effects were not separated.
- **The load generator competed as one process.** Linux's autogroup scheduling gave all its workers together
  the CPU share of one silo. Each now has its own session, and `send_lag_p99_ms` shows when it falls behind.
- **Scores could not be found in the enclave's memory.** The P1 test first required that, as proof that it
  scans for the right bytes, but numpy reuses the small buffer at once. Passages, references and statistics
  keep that control. Scores have a weaker one: the recomputed values must give the live ranking.
