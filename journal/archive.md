# Archiving answers, and listing them

## Problem

Answers are kept forever, and at 100 queries/s a store filled 1 TB in six days. A replacement copies all of it, and
a restart now [verifies](verified-disks.md) all of it. Members must read the enclave's code, so the solution had to be small.

## Options

Only the chosen designs were built. The others were rejected by the arguments here.

| Question | Rejected | Chosen |
|---|---|---|
| What is archived | Each replica's own log files: they differ, so each archive would hold three copies | The answers of a log file that no segment holds yet, by key |
| Who knows | A replicated table with its own messages | Manifests are records, so recovery, repair and the simulation cover them unchanged |
| Who uploads | An election | Anyone may. Greater slots wait while another makes progress, and an overlap only wastes space. |
| Ledger entries in an old file | A second log for every ledger write: two syncs in each mixed commit | One log on the write path. Live entries move once, when their file is deleted. |
| The index of a truncated log | Garbage collection of tree nodes | Nothing: a copy-on-write node refers only to earlier positions |
| S3 | A client library in the image | A proxy outside it. The store uses the standard library's HTTP client and hashes what it reads back. |
| The scrub | Listing both buckets, which cannot notice an object that both lack | The store names each digest, and the proxy moves the bytes |

Dropping superseded ledger entries first used a flag in the payload. That leaves a gap between every two live entries,
which peers list again every second, and a store must copy a record to learn that it does not need it. Head entries now
have their own range of indexes, so the dead ones are one range per stream, known from the checkpoint alone.

## Replacing a store

`python -m benchmarks.archive DIRECTORY` saves synthetic answers on three stores, and then replaces one three times
under 400 saves/s of 25 KiB and 40 fetches/s of archived answers. One archive is a directory and the other SeaweedFS.
All shared one disk and 32 cores with other jobs, at load averages of 20 to 53.

| Answers | `max_log_bytes` | Peak disk | Replacement votes after | Fetch p99 | Save p99 |
|---|---|---|---|---|---|
| 10 million of 800 bytes | 2,048 MiB | 1,807 MiB | 37, 42, 20 s | 65, 317, 11,863 ms | 39, 310, 942 ms |
| 170,000 of 25 KiB | 4,096 MiB | 3,282 MiB | 15, 13, 16 s | 1,225, 1,032, 119 ms | 1,082, 900, 47 ms |

The median fetch took 15 to 29 ms. The tails have not been measured on an idle machine.

## Tail latency

That benchmark met its disk and replacement targets, but a fetch p99 of 200 ms in
only 2 of 6 runs. Its first row predates two changes: a store now drops a read that has queued for 2 s, and the proxy reads
8 MiB at a time. Between the two, a run with 25 KiB answers refused a fetch.

The shared disk was the first suspect, but a run on tmpfs had p99s of 269 to 802 ms, at a load average of 60 on 32 cores.
In isolation, archiving one 256 MiB file takes 2.4 to 2.8 s and stalls the store's event loop once for 46 to 65 ms,
against 6 ms without it. The rest of the tail is unexplained, and may be contention for the CPUs.

## Listing

An index that stays on the stores would undo the bound: 40 batches/s is 3.5 million records a day. Each batch's summary
is therefore a record of the answer stream, in its own range of indexes. It is archived with the answers, and
summaries are adjacent in a segment, so one byte range holds a page. The enclave only lists ranges and decrypts a page.
Bisection by date and paging run in the client.

Listing broke an assumption. The aggregator used to save an answer, learn from the acknowledgments that a contributor
was superseded, and withhold the ID. An auditor could now list that answer, and it may cite a retracted document. A later
record that cancels or confirms it has a window at every crash, in one direction or the other. The aggregator instead
reads the fences while the silos search. That costs one message per store and batch, with no sync, and removed the loop
that saved answers again.

## Many readers

After a run with two S3 archives, 128 concurrent readers fetched 24,000 archived answers, and every fetch was `unavailable`. Earlier benchmarks had sent 40 a second.
There were two causes. Every store read each answer from both archives: 12 requests with three stores. And a read that had queued for almost 2 s still started, so all work ended after its timeout.

Now one store reads the archives, the next takes over when it fails or joins after 1 s, and a read that has queued for 1 s is dropped. The two parts were not measured apart.
Three stores and two SeaweedFS servers shared five busy CPUs; one run of 7 s each, in a closed loop:

| Readers | Fetches/s before | After | Refused before | After |
|---|---|---|---|---|
| 4 | 61 | 112 | 0 | 0 |
| 32 | 51 | 191 | 0 | 0 |
| 128 | 12 | 132 | 455 | 3 |
| 512 | 13 | 105 | 1,987 | 1,516 |

The rest is four `boto3` calls a fetch, in one proxy process a replica.
