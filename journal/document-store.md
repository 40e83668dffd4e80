# Document store: the documents live in the segments

A silo of 20 million documents has 13 GB of text and must fit, with its index and a running merge, in 22 GB. It needs the
original text, to rebuild the index after an analyzer change; the masked text, so that no query masks anything; and ordered
terms, so that no query tokenizes anything. Stored plainly, those are 13 + 13 + 11 GB.

## Choices

**One file holds a segment's documents and their index, and SQLite holds only what changes.** Documents in SQLite or LMDB
beside a separate index would need two commits to agree after a crash, a B-tree insertion for each document through a
single writer, and a vacuum to erase retracted text. Here worker processes write whole files, and a commit is one
small transaction. The alternative was not built.

**The masked text follows its document in the same zstd block**, where it shrinks to back-references. Stored size as a
fraction of the original text:

| Content, block, level | Generated | CFPB complaints | Compression, µs a document | Decompression, µs a block |
|---|---|---|---|---|
| One copy, 8 KiB, 1 | 0.511 | 0.413 | 4.3 | 27 |
| Two copies, 4 KiB, 1 | 0.577 | 0.456 | 5.7 | 11 |
| **Two copies, 16 KiB, 1** | **0.539** | **0.429** | **3.5** | **21** |
| Two copies, 16 KiB, 3 | 0.525 | 0.417 | 5.4 | 24 |
| Two copies, 64 KiB, 1 | 0.512 | 0.398 | 3.2 | 63 |

The second copy (identical in this test) costs 5%. A trained dictionary would compress better, but it would keep fragments of
retracted documents. Three blocks cost four times a small silo's whole search, so a collection under 128 MiB is not compressed.

**The forward index holds term ranks as varints**, 157 bytes a document. It replaces positional postings, and a merge
inverts it again with the code that imports use, so there is no posting-list merger. Terms that only retracted documents
held drop out, hashes included.

**Excluded types are not indexed.** A mask would have left them in the term frequencies, where a count of 1 for an
account number with no passage reveals a SAR.

## Result

32-core AMD EPYC VM, shared with other jobs; generated 100-word documents.

| Measure | Value |
|---|---|
| Disk at 20M documents | 17.1 GB; the highest sample during merges was 18.1 GB |
| Bytes a document | text 345, postings 158, forward index 157, bitmaps 95, dictionary 45, the rest 50 |
| Import, with all processes, merges and the generator counted | 12,400 and 11,500 documents a CPU second |
| Import with 1 and 4 workers, beside the parent process | 21,000 and 67,000 documents/s |
| Unchanged import, generator included | about 80,000 documents/s |
| Anonymous memory during a bulk import | 2.1 GiB in the parent at most; 270 MB resident in each worker |
| Retracting 50,000 of 20M; the same again | 0.80 s; 0.42 s |
| Opening 20M from the page cache, every checksum verified | 1.6 s |

The 20M import was killed halfway with SIGKILL and run again. It ended with exactly 20,000,000 documents.

## What went wrong

- The first import ran at 2,600 documents a CPU second. The analyzer's cache was smaller than the corpus's vocabulary.
- Then one merge thread capped imports at about 42,000 documents/s, with eight workers 36% busy. Its profile was flat
  (postings 23%, counting 17%, decoding 10%), so up to three merges now run while an import is ahead of them. Under similar load the second
  half of the 20M import ran at about 56,000 documents/s with seven workers.
- The first merge after a start loaded its kernels with the GIL held, just when a 150 ms latency spike appeared, so a
  large silo now loads them before it is ready. The spike remained: it was a full garbage collection that the benchmark, unlike a
  silo, had not prevented with `gc.freeze()`. The preloading has no measured gain of its own.
- Changing the analyzer under a running silo gave it workers with other terms than its own. A commit now refuses a segment
  whose fingerprint differs.
- Skipping unchanged documents before analysis races with an earlier batch that changes them. The commit checks the skipped
  digests again, and repeats the batch if one differs.
