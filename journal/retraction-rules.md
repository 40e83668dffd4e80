# One check for retracted content, and one search for copies

## Problem

A model-written test of 0.5.0 showed 23 ways in which a retraction, an adoption or a recovery went wrong. Most had one of two causes.
The import's content block had exemptions: for a missing ID, for a stored record with the same text, and for a row with a key.
And a retraction looked for copies by ID and exact bytes, while an import compared words, so the order of the two decided what stayed searchable.

## Decision

| Rule | Where it holds |
|---|---|
| Two records are copies if the keys of one would block the other | `storage/content_matching.py`, for imports, retractions, reports and the upgrade |
| A row that matches a retraction passes only if the silo holds, or the ledger confirms, what it says | `ingest/blocking.py`, after the choice of IDs and again at the commit |
| A retraction removes every stored copy | `storage/record_copies.py`, by a copy key in the high half of each alias key |
| A stored row whose fields show it to be another record stays, and one that may be is [withheld](possible-copies.md) | `storage/distinct_rows.py` |
| What an import learns about a retraction enters the ledger before the batch commits | `ingest/retraction_completion.py` |
| A snapshot, or a directory that is imported again, expects the retracted records that it had | `ingest/vanished_records.py` and `ingest/keyless.py` |
| The first boot after 0.5.0 deletes the stored copies of retracted records | `ingest/upgrade_review.py` |

The upgrade deletes and does not retract, because the ID may be a live record's: 0.5.0 had stored retracted rows under such IDs. The check keeps the content out afterwards.
A flag in each later ledger entry records the review, so it is repeated if 0.5.0 imports again.

## Options that lost

| Option | Why |
|---|---|
| Compare every stored document at each retraction | 35 µs a document, or 12 minutes for 20M. It remains only for [a tombstone of 0.5.0](bugs/retraction-of-deleted-record-leaves-copies.md), which has no copy key. |
| A new segment column | The alias key had 32 spare bits, and this release analyzes every document again anyway. Both halves can collide, so each match is compared. |
| A copy key that includes the time and the fields | An absent one equals any other, so the key [would miss copies](bugs/retraction-misses-copy-with-other-columns.md). Rows with one stock sentence therefore share a key, and are all read. |
| Retract the ID of every deleted record with the same text | A row would count as a vanished retraction, and ask for a confirmation. For paths it was built and undone: in 3 of 120 generated histories, another file took a former path and was lost. |
| Tell apart two rows of 0.4.0 with one text by their position | A sorted export, or one from which the retracted row was removed, publishes the wrong customer |
| Let every file of `default` concern every snapshot, as its rows do | A first snapshot of unrelated files would need a confirmation. The directory, or the takeover of a file, is the evidence. |

## What failed

- One round of completion left a recovery waiting: the first round found a retracted file's text, and only the second its missing copy. It now repeats until nothing is new.
- `isin` over the copy keys sorts them. For 12,000 keys and 20M documents it took 2.8 to 4.7 s, and a table of 20-bit prefixes before it 0.08 to 0.09 s.

## Limits

- If a record is retracted while the disk lacks it, and no export has it again, only the copies of a file with a suffix are [recognized](bugs/retraction-in-recovery-misses-reformatted-file.md).
  That entry has the failed attempt for rows.
- Releases before 0.5.0 stored no fields. Of two such rows with one text, of which one was retracted, nothing says whose columns are live.
- A release before 0.4.0 did not read some markings. If the file is gone, the stored record equals an unmarked one, and hiding all such records would hide most of a silo.
- The other limits of [recoveries](sources.md#telling-an-old-snapshot-from-a-current-one) and of [earlier hashes](sources.md#limits-that-no-fix-can-remove) stand.

## Cost

One silo, 50,000 rows of about 450 bytes in CSV, 3 import processes, on 8 cores that other work shared (load average about 70 on 32). Three alternating runs; 0.6.0 has its other changes too.

| Seconds | 0.5.0 | 0.6.0 |
|---|---|---|
| First snapshot, with a key | 4.5, 4.8, 4.3 | 5.7, 4.9, 5.0 |
| First snapshot, without a key | 3.4, 4.2, 3.3 | 4.8, 3.7, 3.7 |
| The same after 20 retractions, with a key | 4.8, 5.6, 4.7 | 6.1, 4.8, 5.6 |
| The same after 20 retractions, without a key | 6.2, 5.2, 3.6 | 6.8, 6.5, 7.1 |
| Unchanged snapshot, with a key | 0.22, 0.23, 0.20 | 0.19, 0.18, 0.16 |
| Unchanged snapshot, without a key | 0.19, 0.24, 0.15 | 0.24, 0.15, 0.19 |
| One retraction among 100,000 documents, median of 20 | 0.019, 0.023, 0.019 | 0.034, 0.020, 0.021 |

CPU time in one process, the range of three runs:

| Step | Time |
|---|---|
| A document's alias key, during its analysis | 4.7 to 6.5 µs |
| Planning a new row without a key, once there is a retraction | 65 to 67 µs, most of it in the check |
| Scanning 20M random copy keys for one retraction | 27 to 35 ms |
| Finding the copies of a row whose sentence 20,000 rows have | 0.42 to 0.52 s |
| The upgrade's review of a document, with a key; without one | 11 to 12; 35 to 40 µs |

The review runs once, before the silo is ready, and only if it has a retraction. By extrapolation, it takes 4 to 13 minutes for 20M documents.
