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
  scans for the right bytes, but numpy reuses the small buffer at once. Batches of 64 copies of a question
  leave their scores in freed memory, so the control is back. It failed at first: two of the nine live scores
  differ from the recomputed ones in the last bit, so **two of the four score needles could never have matched**.
  Batch size, hash seed and BLAS threads were not the cause, which is unknown. The needles now cover two units in the last
  place. That took the test from about 30 s to 184 s, and a one-pass filter on aligned words took it to 9 s.

## Clocks

The retraction check compares times from two machines. It once assumed an error of 50 ms, and
[flagged nine cases that nobody could decide](separate-machines.md#clocks-and-the-retraction-check).

| Option | Why not |
|---|---|
| Ask each machine's NTP daemon | The test machines had none, and its bound is not ours to check |
| One offset before the run | Clocks drift, and the campaign sets them |
| Sample the system clock and detect steps | Events next to a step get an error as large as the step |
| **Record monotonic time, and a round trip to one coordinator each second** | |

A round trip bounds the offset without assuming symmetric delays. Neighbouring samples tighten each other under
a drift of 1,000 ppm, and where they contradict each other, as across a suspended VM, the bound covers both. A case inside
the bound is reported as undecided, not as passed. Latencies are shifted whole, so they do not change.

## History size

Bytes per query for 19,000 queries to 120 silos of 1,000 documents, which had 18 citations on average:

| Encoding | gzip 1 | zstd 6 |
|---|---|---|
| JSON | 322 | 150 |
| Citations sorted by silo | 318 | 144 |
| MessagePack as well | 291 | **126** |
| Counts per roster position instead of names | 237 | 112 |
| No citations at all, the floor | 87 | 75 |

Roster positions would tie a file to its roster for 11%, and were not adopted. Whole histories, with their
retractions and usage reports, fell from 382 to 129 bytes a query. Compression costs 12 microseconds a query.
