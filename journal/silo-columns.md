# A silo's cost for each batch and each query

## Problem

120 small silos took 19.5 to 20.6 CPU ms a query together, against a target of 18. On the peers' workload each took 63 to 66 µs a query in full batches, against a roofline of 20,
and the service reached 0.87 to 1.32 times OpenSearch's rate. The plan was to remove every Python object that a silo makes for a query.

Unless stated, figures are from 5 CPUs of a busy 32-core virtual machine, and the versions alternated. Equal work varied by up to 1.5x between runs.

## Where the time went

Timers around each stage of 20 silos under `benchmarks.silo_process`, in batches of 10. They add their own cost.

| CPU µs a batch, without imports or retractions | Before the tables below | After |
|---|---|---|
| Decrypt, decode and unpack | 156 | 142 |
| Admit; of that, 15 new accounts | 341; 129 | 131; compiled |
| Search; of that, the kernel | 424; 336 | 404; 319 |
| Charge, and build the record | 56 | 54 |
| Log; of that, the write | 256; 161 | 201; 153 |
| Encrypt and send | 132 | 127 |
| The whole process | 1,817 | 1,492 |

Half an import and half a retraction a second add about 500 µs to each batch. A single import takes 6.6 ms, a retraction 3.2, and the ledger's mark 1.4 for each.

## Each change's own gain

| Change | Measure, CPU µs a query | Before | After |
|---|---|---|---|
| [Groups of batches](slow-silos.md#a-backlog-is-served-in-groups) | A silo that keeps up has none | | |
| Pattern features | The search kernel: 24 silos of the peers' corpus, batches of 64, caches flushed | 18.9, 21.0, 27.6 | 12.6, 10.4, 9.6 |
| | The same on the consortium's load, batches of 10 | 22.7, 27.6, 33.4 | 25.9, 27.5, 21.7 |
| Compiled tables, and anchors in bulk | The whole process, 3,000 documents, batches of 10 | 160, 163, 182 | 148, 152, 122 |
| | Patterns of four words, batches of 64 | 45.9, 48.0, 48.2 | 42.2, 41.0, 42.9 |
| Ten times the work on the event loop | The whole process, 1M documents, batches of 10 | 299, 333, 333 | 299, 289, 285 |

**Pattern features.** A third of the kernel's samples were in finding each token's row of the word table: three dependent cache misses, 210 times a query. A segment now gets those rows for its
65,536 most frequent terms when it opens. A stored column would have tied every index to the word list's version. Tokens are compared with a term 64 at a time, one comparison finds the ends of
64 bytes of varints, and a query's passages are prefetched during the next query's search. These parts were not timed apart. All replies to 6,400 and 4,000 queries were byte for byte the same.
The guard-page test caught the varint reader's look-ahead, so the column is now padded. The gain on the consortium's load is within the noise.

**Compiled tables.** Askers and purposes stay MessagePack from the link to the release log, so neither format changed. One kernel finds or creates the accounts and checks their limits. An account
that an earlier boot named is created when the day opens; all others copy a template. Call IDs are in hash chains over a ring, from which nothing is removed. Both hashes have a secret multiplier, because
other members choose the keys. Python still handles whatever is rare: a refusal, a top-up, and a repeated call, which it compares byte for byte. A digest of each result would have saved keeping the excerpts,
but a cheap one is not collision-resistant. A batch with no masked lookup skips that budget, and anchors hash three seconds of records at once.

**The guess that objects for each query were the gap was wrong.** Removing them gained about 5 µs of 47. A batch still runs about 4,000 bytecodes in 160 calls, background tasks included, whatever its size.
No function has over 3% of them, and each runs from cold caches.

## What did not help

| Attempt | Result |
|---|---|
| A pool that reuses its most recent thread, for a warm workspace | 312, 312 and 323 µs against 299, 333 and 333, at 1M documents |
| Huge pages for a small silo's segments, again | 8.2, 6.1 and 8.3 µs against 6.7, 9.0 and 11.7; no difference relative to unpacking in the same run |
| A lower priority for the silos, so that their batches form groups | 866 queries/s against 721 and 784 with 512 callers, but 897 against 989 with 1,024; 60 silos |
| Separate CPUs for the silos | 670 queries/s in that series |
| Overwriting the ledger's mark in place | Not built. It could save about 4%, but a reader could see a torn mark. |

## Beside OpenSearch

Both systems now have four client processes. Each starts its own session: Linux's autogroup scheduling gave all of them together the share of one of the 120 silos. Their check of an answer compares hashes,
because comparing a forked corpus's strings copies their pages. Neither change had an effect beyond the noise at 60 silos.

The rounds at `ee38c6a`, on an otherwise idle machine whose CPUs waited 111 s in all for their host:

| | OpenSearch 3.5 | fedanswer |
|---|---|---|
| Closed loop, queries/s | 379, 339, 338 | 880, 917, 1,052 |
| With the lower concurrency, 16 and 512 | 350, 339, 338 | 750, 718, 788 |
| Busy CPUs, of 10 | 9.7, 9.6, 9.4 | 8.7, 8.6, 9.1 |
| CPU ms a query: servers or silos | 24.7, 27.3, 26.8 | 5.0, 4.6, 4.4 |
| Replicas; coordinators | | 2.1, 2.0, 1.8; 0.26, 0.25, 0.22 |
| Clients | 1.0, 1.1, 1.1 | 2.6, 2.5, 2.2 |

OpenSearch was slower than [in the last comparison](idle-machine-runs.md#opensearch), where it reached 422 to 548. Against those rates the ratio would be 1.6 to 2.5; only the side-by-side one is quoted.

The silos' share fell from 8.5 ms to 4.6, and the clients' rose from 1.5 to 2.5. Since the pattern model was refitted, no answer lacks ten excerpts, but each lists all 120 members and 360 passages instead of 198.
In a profile before that, a client spent a third of its time expanding the answer, a third checking and redacting the question, and a fifth on transport.

**Batches are not full.** A turn sends whatever has arrived, and most of a closed loop's calls wait in the clients, not in an aggregator's queue. With 120 silos on 5 CPUs, a batch had about 24 queries
with 512 callers, and 32 with 1,024. Cheaper clients would therefore also make the silos cheaper.

## The whole process in the main job

The target of 18 ms is still missed, and nothing in this section changed the code. At `b72a4cc`, the main job with faults ran with 10 silos of 5,000 documents on 5 CPUs, which they shared with all other nodes.
In one run, a silo took 183 µs a query, which extrapolates to 22 ms for 120. A second run was profiled, with each tool on other silos.

| Tool | Result |
|---|---|
| `perf`, 5 silos for 14 s, by thread | Event loop 82%; all other threads, which import, retract, merge and write the ledger, 18% |
| The same, by code | CPython 44%; Linux 21%, with 8% in `pwrite` and 2% in syncs; compiled kernels 18% |
| `py-spy`, only 504 samples with the GIL held | Decrypt, decode and admit 24%; search, log and send 33%; imports 6%; merges 4%; retractions 2%; the ledger's mark 2% |

`benchmarks.silo_process` on the same silos at 400 queries/s, in alternating runs of 10 s. A test and its compilation used one of the 5 CPUs during some runs.

| Load | CPU µs a query and silo |
|---|---|
| Batches of 8 | 253, 254, 262 |
| Batches of 8, without imports or retractions | 213, 227, 209 |
| Batches of 16 | 174, 163, 174 |

**Cheaper writes cannot give a 30% cut:** removing them entirely gives less. Half as many batches do, but a query then waits 10 ms longer for its batch on average, and the aggregator decides that.

Not tried: fewer Python calls for each batch, cheaper single imports, and merging small segments sooner. Reconnections were not measured apart.
