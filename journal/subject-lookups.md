# The cache misses of a subject

## Problem

At `4ee7bb6` a silo of 20M documents took 12.5 to 13.4 CPU ms a query, where a p99 of 50 ms on four cores needs about 4. Narratives, each with two people,
a company and three accounts, took half of that. They still took half at `1246621`, the baseline here.

The collection has 2M generated documents in 8 segments, copied twice more in tmpfs: 24 segments that share no cache line, but add no new names.
Equal code varied by 1.6x between the cores of the busy machine (AMD Zen 5, virtualized), which hid every gain. So all variants of a comparison
**ran at once on one core**, and each counted its own CPU time. That was done on three cores. Each kind has 30 to 1,200 questions, which repeat.
`perf` sampled the kernels, compiled with line tables but without numba's `noinline`.

## Roofline

A random line of the 17 GB of segments, in ns:

| Before a chain of dependent loads | Groups of 8 | Groups of 64 |
|---|---|---|
| Nothing | 656 | 635 |
| `prefetcht1`, which all kernels used | 230 | 214 |
| **`prefetcht0`** | 152 | 94 |
| Independent loads | 136 | 88 |

Issuing `prefetcht1` twice gained nothing, and with huge pages it still left 205 ns. So on this CPU it appears to walk the page table and load no data.
Huge pages took a serial miss from 544 to 377 ns, and an overlapped one from 60 to 33.

In one segment, a person's lookup scans about 1,700 distinct codes, of which 80 are similar. Their 200 entries lead to 5 mentions. That is about 210 consecutive lines and an
estimated 110 scattered ones: 12 µs at 10 GB/s and 94 ns. A person took 32 to 53 µs a segment, and now takes 23 to 32, including grading, records and excerpts.
A third of a narrative's samples are now in the loops that prefetch. The next gain needs fewer lines, and so fewer segments or one dictionary for all.

## What each change gained

Percent less CPU time than the row above, as the range of three runs. A blank is within 2%, or differs in sign.

| Change | Narrative | Person | Company | Other |
|---|---|---|---|---|
| `prefetcht0` | 2 to 12 | 7 to 11 | | |
| Prefetch terms and buckets in 8 segments at once | | | 1 to 5 | Account 15 to 17 |
| Filter short ranges first, and prefetch the mentions and their words' rows | 3 to 6 | 3 to 4 | 6 to 11 | |
| Prefetch a candidate's posting, document and tokens | 4 to 5 | 9 to 10 | | |
| Move prefetches into loops that do nothing else | 8 to 13 | 9 to 15 | 8 to 15 | |
| Skip a block of codes by its first and last | 2 to 4 | 1 to 6 | 1 to 7 | |
| A vector comparison in the edit distance | 3 to 4 | | | |
| Prefetch postings across segments, and only the first term of a name's phrase | 0 to 3 | 0 to 3 | | Reference 5 to 13; account 1 µs worse |
| Prefetch no postings for terms that only rank | 1 to 3 | | | Reference 7 to 13 |
| Join short ranges for the vectorized filter | | 1 to 4 | | |

| All of them, mean µs | Before | After |
|---|---|---|
| The whole mix, with 20% narratives | 1,153; 1,287; 1,250 | 898; 921; 917 |
| Narrative | 2,934; 3,372; 4,069 | 1,980; 2,357; 2,373 |
| Person | 952; 767; 1,279 | 577; 540; 774 |
| Company | 1,109; 1,259; 1,550 | 748; 843; 921 |
| Absent company of two words | 407; 459; 484 | 360; 396; 419 |
| Payment reference | 63; 52; 79 | 52; 43; 66 |
| Account | 20; 18; 23 | 17; 17; 20 |
| Capitalized run of a real complaint, as a name | 9,183; 11,802; 14,471 | 9,204; 11,490; 14,213 |

The mix extrapolates linearly to 3.0 ms of search at 20M documents. The last row is not in the mix: 77 of its 400 subjects were reported as not fully searched, before and after.
Its largest costs are the days and filter words of scattered candidates.

The replies and findings of 10,800 plans are equal byte for byte. Short ranges are charged differently, so another subject could reach its work limit at a different point.

**Aligned writes.** ext4 caches a file in huge pages where one write covers an aligned 2 MiB. Writes started at each column's offset, and 48% of a new segment was
so mapped; now 99.7% is. On four segments, after the first four changes, a narrative took 8 to 9% less, a pattern 3 to 4%, and the whole mix 5 to 8%.
tmpfs had no huge pages, and was a further 7 to 8% slower than unaligned ext4. A segment that was read back from disk had 91% without any change.

## Wrong guesses and failures

- **A prefetch is not free.** Samples pile up behind it for about 250 ns, the time of a page walk. Prefetches far apart in a loop are therefore serial.
- **The slow tail of identifier questions is no identifier.** Two in nine are names. `Tufivax Imports` searches the 62,000 entries of `Imports` in each segment, and scans
  those of one initial. Prefetching that search and scan gained 1 to 4% for such a company and nothing for a narrative, and was dropped
  ([the patch](experiments/frequent-word-prefetch.patch)). The scan's largest cost is its gather from the filter of partners.
- **Python's share of parts does not matter.** `encode_lookups`, with its kernel, took 1.2% of the mix at 2M documents, or 7 µs a query under cProfile.

## A second pass, at 3M documents

The silo and the method are those of [ranking](ranking-stages.md). Replies were the same for every question. The profile of a name is flat: no line has over 6%.

| In 12 segments, for one name | Codes scanned | Similar codes | Entries | Mentions graded | Matches |
|---|---|---|---|---|---|
| Dense person | 31,200 | 1,007 | 2,900 | 48 | 13 |
| Dense company | 49,900 | 1,072 | 8,400 | 114 | 0 |
| Census name | 5,000 | 216 | 7,700 | 53 | 5 |

A dense person thus needs about 3,000 lines in sequence and 1,700 scattered ones, or an estimated 50 µs, and 60 gradings of 1.2 µs. It takes 250 to 310 µs with its excerpts.

| Change | Its own gain |
|---|---|
| Blocks of 2 KiB instead of 16, found by interpolation | Decompression fell from 19% of a person's samples to 8% |
| Hash a word's neighbours incrementally, and prefetch their bits and rows | From 12% of those samples to 3% |
| Queue candidates and prefetch their days; intersect a phrase's bitmaps as vectors | Adding candidates fell from 23% of the samples of the 25 slowest real subjects to 11% |
| All three | Person 0.80x, census name 0.88x, narrative 0.89x, company 1.0x, those 25 subjects 0.81x |

| Block size, KiB | 16 | 8 | 4 | **2** | One record |
|---|---|---|---|---|---|
| Bytes a document | 877 | 903 | 945 | 987 | 1,020 |
| Decompressing a record's block, µs | 27 | 20 | 14 | 9.6 | 9.0 |
| Compressing, µs a document | 14 | 14 | 17 | 22 | 23 |

One record a block would compress short documents badly. Level -1 halves the time again, for 37% more bytes.

**Fewer segments gain less than expected.** The same documents in 4 segments of 2.1 GB instead of 12, in µs:

| Segments | Account | Person | Company | Narrative | Pattern | Typology | Frequent words | Heavy mix |
|---|---|---|---|---|---|---|---|---|
| 12 | 20 | 488 | 566 | 1,515 | 209 | 903 | 657 | 414 |
| 4 | 15 | 411 | 439 | 1,215 | 150 | 717 | 572 | 335 |

A name's cost is linear in the silo because its near spellings are: entries and mentions do not shrink in a larger segment, and the codes only by a third.
One dictionary for the whole silo, or a filter for each segment, would have the same limit. Such a merge took 37 s and 3 GB of memory beside its mapped inputs.
So the limit now grows from 1 GiB to 2 GiB as a collection grows from 16 to 32 GiB. In a simulation of the policy, importing 20M documents leaves 44% fewer segments, for 15% more
rewritten bytes. A [real one](idle-machine-runs.md#a-real-silo-of-20m-documents) had 37 segments instead of 77, and its import took 12% longer. The gain there was not timed by itself.

**Left.** Four in five mentions that a dense company grades pair a near spelling with its last word, such as `Logistics`, by our estimate. Rejecting them in the
dictionary would copy a grading rule into the file format. Headings of frequent words still run to the work limit, which takes 15 to 25 ms at this size.
