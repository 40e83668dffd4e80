# One commit for a snapshot of any size

## Problem

A snapshot's changes were [planned as one batch](bugs/interrupted-snapshot-applies-in-part.md), in memory. Beyond 120 MiB, or after a feed had made that plan stale three times, they were committed in batches.
Searches then saw a mixture of two exports, and a crash or a full disk left it.

## Decision

| Part | How | Where |
|---|---|---|
| Batches | Each is planned against the store and the earlier batches' segments, which wait on the disk. The catalog names them all in one commit. | `storage/staging.py` |
| Memory | Keys and digests stay in arrays. Changes and outcomes are read from the spool again for the report. | `ingest/transaction.py` |
| Many segments | Beyond 100 small ones they are merged while they wait, since each costs every search | `storage/staging.py` |
| A feed's write | Only the changes of the records whose digests differ are planned again. After two such rounds, other imports wait for the commit. | `ingest/transaction.py` |
| A retraction | It waits only [after two failed commits](bugs/retractions-stall-snapshot.md). The first one costs a check of every change, which records the keys that it looks up. A later one repeats a batch's check only if it has added one of those. | `ingest/retraction_watch.py` |
| The ledger | One group of entries, which count only all together | `ingest/version_plan.py` |

## Options that lost

None was built.

| Option | Why |
|---|---|
| Commit in batches, and finish from a durable spool after a crash | Searches still see the mixture, a full disk still leaves it, and a standby lacks the spool |
| Let other imports wait for the whole analysis | A feed's restriction would wait for minutes |
| Plan each stale batch again | A feed with random keys makes every batch stale in every round |
| Drop a change whose record a feed has written | The feed's row may be older, or only a marking |
| Independent batches, divided by key | Two rows can claim one record of an earlier release |

## Checks

`tests/ingest/test_transaction.py` compares batches of two changes, with feeds and retractions between the rounds, against one batch after those writes. Of 150 seeds, one differed, in whether a feed or the snapshot counted as the supplier of a row that both had.
With keys that shared their texts, a third differed, because a retraction's completion depends on the rows of its batch and on its order. That holds for ordinary batches too.
The model test now uses batches of three changes.

## Limits

A source's first snapshot commits in batches. It has nothing to replace, and a new silo answers only after its first import.

## Cost

A snapshot that edits rows of 450 bytes, from the end of its input. The silo's process ran with 2 workers on 2 cores, which other tests shared (load average about 100 on 32), so wall times are rough. CPU time and memory exclude the workers.

| Edited rows | | Before | After |
|---|---|---|---|
| 100 of 30,000, three alternating runs | Seconds | 0.11, 0.10, 0.09 | 0.11, 0.09, 0.07 |
| All 30,000, the same runs | Seconds | 4.7, 6.1, 4.5 | 3.9, 3.9, 2.7 |
| | CPU seconds | 1.0, 1.1, 1.0 | 1.4, 1.4, 1.2 |
| | Peak growth, MiB | 137, 140, 136 | 102, 104, 100 |
| All 300,000, one run | Commits | 30 | 1, of 0.3 s |
| | Seconds; CPU seconds | 62; 24 | 52; 16, with the merges still to come |
| | Peak growth, MiB | 893 | 532 |

Beside a feed that imported 20 random keys every 0.2 s and retracted one about every second, the 300,000 rows took 100 s, on busier cores. The feed's slowest call took 1.6 s.
The commit blocks retractions and other commits, by extrapolation for 20 s with 20M changed rows. Until then the disk and the index's memory hold both versions.
