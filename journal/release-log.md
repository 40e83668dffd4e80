# Making the release log durable

## Problem

The release log cannot be recomputed, so a record must be on disk before its reply leaves. That is one
synchronous write per batch per silo, against a budget of about 250 µs of CPU for all per-batch work.

## Options

`experiments/release_log_sync.py`: 120 processes, each writing 30 records of 2,500 bytes a second, on one
ext4 virtual disk of a shared 32-core VM. One run each.

| Write | CPU µs | p50 / p99 ms |
|---|---|---|
| Append, sync each second | 75 | 0.05 / 1.30 |
| Append, sync each record | 278 | 0.85 / 4.37 |
| Overwrite zeros, sync each record | 217 | 0.60 / 4.56 |
| **Overwrite zeros, direct I/O, sync each record** | 154 | 0.44 / 2.30 |

Syncing each second is cheapest, but a power loss would leave releases that no record shows. It was rejected
for that. Writing zeros ahead saves 61 µs by itself, because no file size changes. Direct I/O saves another 63.

The experiment pads each record to a block. The product rewrites the last partial block instead, so small
batches do not take 4 KiB each. That relies on a torn write leaving each sector old or new.

## What the experiment missed

Inside the whole release path, on an overloaded machine, the log cost 130 to 450 µs a batch
(`release-path.md`). It is the largest part of the path, and the reason that small batches miss their budget.

## Knowing that the log is whole

A truncated file looked like a torn last write, so `export-log` lost rows with exit code 0. A chain inside the files cannot show
that its own end is gone. The silo instead hashes each file's records in memory, and appends the count, digest and time span to the
ledger every 3 s and at a clean stop. The file format is unchanged, and files of 0.1 get anchors in the background. One chain
for each file, and not one for the log, lets a member archive files and still verify any interval.

The first draft anchored the newest file again at each boot, which would have approved a file that was rewritten with more
records. It now extends only an anchor that still matches. All of 300 seeded bit flips and truncations are named.
