# A silo's cores, and its cost for each batch

## Problem

A silo of release 0.2.0 used at most two cores, however many it had. It ran Python for each name, typology and segment under one GIL,
and 17% of a saturated silo's samples were in an `fstat` for each segment, which released the GIL and then waited for it.

Unless stated, figures are from 4 CPUs of a busy 32-core virtual machine, on the consortium's load in batches of 10. Trust the ratios.

## Threads or processes

Both designs keep one process that charges and logs. `benchmarks.silo_load` runs the first, and `experiments/search_processes.py` the
second. They alternated. Queries a second, with a single import and a retraction every 2 s:

| Design | 1M documents: 1 core | 4 cores | 5,000 documents: 1 core | 4 cores |
|---|---|---|---|---|
| **One compiled call a batch, on threads** | 3,819, 4,941 | 13,530, 15,200, 12,698 | 17,161, 18,090, 21,878 | 27,694, 29,251, 22,796 |
| Processes that map the same segments | 3,865, 3,087, 2,825 | 9,917, 8,860, 10,376 | 14,295, 19,173, 14,500 | 17,644, 15,858, 18,287 |

A third run of threads on one core gave 1,376, beside a merge. Four cores were 4.0 and 2.6 times as fast as one in the other two.

Processes copy each batch twice, and every one of them must follow each commit, so their p99 on four cores was 11 to 12 ms against 5 to 8.
Each also has 84 MiB of private memory. They would keep the kernels' raw pointers away from `member.key`, which threads do not.
Neither design scales at 5,000 documents, where the benchmark's own Python, which encodes the plans, is a large part of a batch.

A large silo also splits a batch. Helpers claim whole queries from the costliest end, which shortens the batch. The calling thread
claims from the cheapest, so that a deadline still truncates the costliest.

## A small silo

`benchmarks.silo_process`: three silos of 5,000 documents at 400 queries/s, with links, limits, the log, writes and background tasks.

| State | CPU µs a query |
|---|---|
| Plans, accounts and findings as columns; names and typologies still in Python | 933 |
| Names compiled, cues from the asker, and one call a batch | 272, 260 |
| Small segments merged in groups, fewer idle wake-ups, and numbers read in the kernel | 215, 205, 208 |
| The same without writes; in batches of 20 | 171; 151 |
| Patterns of four of the corpus's words, in batches of 64, without writes | 63, 66 |

The third row's changes were not timed separately. The targets were 150 µs, and 20 for the last row.

A batch makes four system calls (`epoll_pwait`, `read`, `pwrite` and `writev`) and runs about 3,200 bytecodes, whatever its size. What
remains is cache misses, since the process wakes only every 25 ms. With 32 MiB of other memory read between batches, in µs a query:

| Stage | The load, batches of 10 | Four words, batches of 64 |
|---|---|---|
| Decode and unpack; before parts were classified in the kernel | 17; 28 | 2.5 |
| Admit, with the waiver's dictionary | 15 | 4 |
| Derive the parts' terms; before that was compiled | 9; 44 | 0 |
| Search | 39 | 32 |
| Charge, and build the release record | 9 | 1.5 |
| All, with the log and without links | 143 | 49 |

No Python function has over 5% of the bytecodes, so larger batches are now worth more than any one change here.

**Watching files.** One `read` of an inotify descriptor replaces the `fstat` calls, and keeps the GIL. inotify reports a write only
when it ends, so any other process's `open` also restores the old checks for 10 s.

**Stemming.** The kernel calls the Snowball and xxHash functions that the Python extensions export, so there is one stemmer and no
cache of what others asked. A word with an accent or punctuation still goes through Python.

## A large silo

`experiments/replicated_silo.py` searches 20 copies of a silo of 1M documents, so these figures are **an extrapolation**, and omit links
and the log. At 400 queries/s on 4 cores, with 20% narratives and no repeated question, it used 3.3, 3.1 and 3.2 CPU ms a query, and a
batch's p99 was 29, 27 and 25 ms. With over twice as many runnable processes as cores on the machine, one run had 5.8 ms and 112 ms.

Ranking read about a million postings a query, of which four fifths or more were the high frequencies of common words. CPU ms a query, with
the variants alternating in one process, and equal rankings:

| Variant | Pattern | Typology | Frequent words |
|---|---|---|---|
| Before | 2.69 | 7.35 | 4.20 |
| Four postings' loads before their stores | 2.40 | 6.64 | 3.80 |
| Also deferring lists whose bounds sum to 12% of the threshold (**kept**, at 10%) | 1.45 | 5.52 | 2.84 |
| To 25% | 1.52 | 6.62 | 3.64 |
| To 40% | 1.55 | 8.50 | 5.11 |

Skipping a list that has no posting in a chunk, and prefetching a fixed four lines, then saved 5 to 10% in one series and 1 to 6% in
another. The second search, with a typology's cues, is 55% of that query's cost.

More slack lets more tiles survive the bitmaps. Six frequent words have 18 MB of first bitmaps and 4 MB of postings, which at an assumed
10 GB/s is a roofline of 2.2 ms.

## What did not help

| Attempt | Result |
|---|---|
| Huge pages for a small silo's segments | 39, 39 and 43 µs of search became 39, 39 and 36 |
| Merging after each single import, as before | Ten one-document segments add only 3 µs to a query |
| Reading deferred lists once a chunk instead of once a tile; longer skips | No gain |
| Chunks of half the size | Up to 9% slower |
| Clearing scores with vector stores instead of `memset`; other sizes of bitmap groups; prefetching sparse tiles | Within 6%, either way |
| A lower bound on a list's frequencies, as a stored maximum would give | At most 5% |
