# The store's disk format

## Problem

A store takes up to 2,000 records/s of 25 KiB, must catch up at 100 MB/s, and must start in a time
and memory that do not depend on how many records it holds. Its files may be torn, corrupt, or a copy
taken while it ran.

All figures are from one 32-core virtual machine with one virtual disk, shared with other jobs.

## Options

`experiments/store_engines.py` commits durably in one thread. Three alternating runs, load average 25:

| Engine | MB/s, 1 record per commit | MB/s, 64 per commit | p99 ms, 64 per commit |
|---|---|---|---|
| SQLite, WAL, `synchronous=FULL` | 40, 33, 49 | 166, 154, 141 | 22-29 |
| LMDB | 16, 14, 26 | 702, 626, 528 | 4-6 |
| Append-only log (chosen) | 27, 26, 18 | 463, 502, 461 | 12-13 |

The log wins no column. It was chosen, before this measurement, for its failure behaviour:

- Neither SQLite nor LMDB checksums its pages, and one bad inner page can cost the database. In the
  log, damage costs the records that it touches, and any prefix is a valid older state.
- SQLite resolves its path from the root, which an enclave under its own UID may not traverse. That
  ruled out the first plan, a log with an SQLite index.

For the index, a dictionary in memory grows with the records, and one offset file per stream needs a
sync per silo at each snapshot. A copy-on-write radix tree per stream, written into the log itself,
needs one sync and about 30 lines.

## A mistake: forgetting unreadable records

The first version treated every failed read as corruption, removed the record from the inventory so
that repair would copy it, and saved that inventory in the next snapshot. A transient `EIO` or `EMFILE`
on all stores at once would have lost the record for good. Review found this, not a test. The removal
now lives only in memory, and the next successful read reverses it.

## Results

`python -m benchmarks.store`: three store processes with attested links on loopback, all writing to
the same disk, and one load process. Every record is read back and compared. Times include process
start. Runs 1, 2 and 3 had load averages of about 16, 51 and 37; run 1 preceded ledger MACs.

| Records | Catch-up from empty, MB/s (runs 1; 2; 3) | Restart, s | RSS after restart, MB | RSS of a running peer, MB |
|---|---|---|---|---|
| 1,000 | 35-60, mostly process start | 0.27-0.57 | 43-45 | 55-62 |
| 10,000 | 141, 153, 113; 146, 138, 101; 212, 182, 225 | 0.37-0.61 | 43-46 | 61-63 |
| 100,000 (2.6 GB) | 146, 169, 268; 176, 254, 171; 219, 150, 249 | 0.28-0.56 | 43-45 | 69-72 |

Under 400 appends/s, catch-up ran at 283, 266 and 148 MB/s, and the appends' p99 was 52, 37 and 275 ms.
The peers read from the page cache; a cold disk was not measured.

The roofline is the disk: `dd` with a sync after each 5 MB wrote 312, 571 and 910 MB/s. In a profile,
`pwrite` had over three times the samples of anything else, so the Python side was left as it is.

Open-loop appends, beside 480 ledger appends/s from 120 silos, as p50 / p99 in ms:

| Records/s | Per append | Run 1 | Run 2 | Run 3 | Run 4 (load average 53) |
|---|---|---|---|---|---|
| 400 | 1 | 3 / 21 | 6 / 146 | 16 / 60 | 24 / 124 |
| 2,000 | 1 | 5 / 129 | 10 / 158 | 83 / 395 | 624 / 1,217 |
| 2,000 | 16 | 9 / 40 | 8 / 54 | 23 / 94 | 27 / 566 |
| 2,000 | 64 | 22 / 92 | 19 / 47 | 62 / 171 | 63 / 340 |

A store used 0.3 to 0.75 cores. With 1,000 silos and 1,000 ledger appends/s (load average 54), the four
rows had a p99 of 98, 1,346, 874 and 188 ms; before the load process froze its heap they had 385,
3,252, 469 and 197 ms. With 4,000 ledger appends/s the system fell behind, and
the client refused further appends. These runs do not separate the store from the single load process
or from the other jobs, so the ceiling on an idle machine is unknown.

## CPU per query

At 400 queries/s most of a store's time is a fixed cost per batch, and most batches are silos' retractions and fence checks. These changes were
measured only together:

- The replica runs on the event loop. Its worker thread cost two wake-ups a batch, and sockets group messages as well as its queue did.
  The price is that a slow sync delays heartbeats and status.
- A member's request waits up to 8 ms to share a batch, and repair lists peers every second instead of every 200 ms.
- A snapshot rewrote the index tree of all 120 ledgers, which was 14% of the interpreter's samples. It now updates a sixteenth of the small
  streams, and holds the other positions itself.
- A coordinator polls a steady enclave every second instead of every 250 ms, and builds its directory entry once.

CPU ms a query, 120 silos of 1,000 documents on 10 CPUs with 7 to 14% steal time, in alternating runs:

| | Before | After |
|---|---|---|
| Three stores; one client, no retractions | 0.89, 0.97, 0.91 | 0.66, 0.60, 0.64 |
| Two coordinators | 0.49, 0.50, 0.48 | 0.42, 0.39, 0.40 |
| Three stores; 24 clients and 69 retractions/s | 1.12, 1.21, 1.09 | 0.90, 0.94, 0.92 |
| Two coordinators | 0.66, 0.70, 0.67 | 0.63, 0.64, 0.59 |

That is 27% and 15% less, where the goal was half. The remaining profile is flat. A coordinator spends about 40% on the silos' directory
polls, and most of the rest on one wake-up and system call per message. Catch-up speed was not measured again.
