# A silo's cost outside its search

## Problem

Every silo pays for every batch, so 120 small silos spent 25 CPU ms on a query. The target was 0.4 times that, which leaves about 0.3 ms for a batch's fixed cost.
**It was missed:** the fixed cost is about 0.85 ms, fitted from batches of 10 and 20, and the whole silo needs 0.79 times 0.4.0's CPU time without writes, and 0.88 with them.

## Method

`benchmarks.silo_process`, with four silos of 5,000 documents and 400 queries/s in batches of 10. The machine had a load of 20 to 45, and one version's runs differed by up to 1.6 times.
So the compared versions ran **at the same time** on the same three CPUs. Their difference then repeated to about 3%.

A wall-clock sampler misled: it gave the log's write 38% of the samples, most of them waits for a CPU. The profile below weights a signal's samples by the thread's CPU time.

| Part of a batch, at the end | Share |
|---|---|
| Search kernels, with unpacking the plans and packing the reply | 37% |
| The release log and its copy: two durable writes; their Python | 13%; 7% |
| Three AES-GCM calls; the socket and the event loop | 6%; 7% |
| Budgets and call IDs | 8% |
| Other Python, with no function above 1.4% | 22% |

The roofline is the two writes, the cipher and the socket: about 0.3 ms here. The rest is slow because it runs once for each wake-up, from cold caches. A numpy call then takes 5 to 20 µs.

## Each change's own gain

| Change | Before | After |
|---|---|---|
| Pollers share one tick a second, `RunClock` runs only after a long write, and vetoes are published on a change. CPU ms a second, at 0.5 batches/s. | 6.8, 6.4 | 4.0, 3.9 |
| The waiver keeps a digest of each query's excerpts, not their slot; the page history is written through buffers; a shorter append. CPU µs a query. | 200, 224, 233 | 184, 214, 220 |
| The copy's queue holds runs, under a plain lock; the excerpt class is cached | 147, 141, 125 | 144, 133, 128: within the noise |
| A start verifies only the policies that the last start did not. CPU s, for 10 versions of 2,700 members. | 1.8 | 0.07 |

The digests also save 1.5 KB for each of 16,384 remembered calls (calculated).

In a large roster, a silo polls the directory, repeats an empty veto list and redials a stopped enclave less often, by members / 500. From 16 members on it writes its saved ranges at random intervals
of up to 8 s on average, since an audit asks eight silos. These reduce the operator's load, and were not timed.

## Beside 0.4.0

These include the round's search kernels, and the log's copy, which 0.4.0 lacks and which takes about a tenth. CPU µs a query:

| | 0.4.0, batches of 10 | Batches of 10 | Batches of 20 |
|---|---|---|---|
| No writes | 157, 188 | 126, 146 | 84, 101 |
| An import and a retraction every 2 s | 182, 182, 189 | 160, 162, 163 | 118, 120, 121 |
| Nearly idle, in ms a second | 5.3, 5.1, 5.6 | 2.9, 3.1, 3.1 | |

The tick is therefore worth more than everything above. It stays at 25 ms for small rosters, for [their latency](leaves.md).
A single import takes 12 CPU ms and a retraction 7, in profiles as flat as a batch's.

Twelve sections in a batch of 48 cost no more than one (104 against 116 µs a query, one run each). Sending every batch twice, as after a leaf's failure, took 124.

## Not kept

| Option | Gain | Why not |
|---|---|---|
| Sync only the copy (`experiments/release_log_one_sync.py`: 100 processes, 40 appends/s each) | 249, 271 and 266 µs became 210, 239 and 238 | A power loss would leave one copy of the last records, for 2% of a batch |
| Huge pages for all private memory, by `MADV_COLLAPSE` | 3 to 5% | It makes about 100 MB private in each silo, including what forked silos share |
| Write only the copy before the reply, and the log once a second | Not built; at most the copy's tenth | Every crash would leave one copy |
| One kernel for admission, search and charge | Not built; at most a quarter | It would repeat the release path's rules in a second place |

## Start-up and memory

A forked silo starts in 0.3 CPU s, and any other in 1.2 s, of which imports take about 0.6. Eight to a core therefore need under 10 s. The part that grew was the policy chain,
at 0.18 s and 3 MB for each version of 2,700 members. A MAC under the member's key now marks the verified prefix. The memory remains.

An idle forked silo has 67 MB of private memory, of which its index is 33.
