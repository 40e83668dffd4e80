# A ledger whose cost does not grow with its history

## Problem

A member retracts up to 18 million documents a year. In 0.1, every boot downloaded all IDs from each of three stores within one
60 s timeout, and every checkpoint uploaded them again. On 100 Mbit/s, a silo could not restart after a few months.

20 million IDs of 36 characters are 760 MB, or 61 s of that link. That is the limit for an empty disk, and an intact one should need none of it.

## Design

The ledger is a small head and immutable segments of 128 KiB. A checkpoint restates reservations and controls, packs recent
retractions into segments, and lists all segments by digest. A digest makes any one store a sufficient source, so an empty
silo downloads one copy, and resumes with the files that it lacks.

| Option | Why not |
|---|---|
| A cursor into the stores' stream | An empty disk would replay every superseded top-up, and 350 bytes for each single retraction |
| Upload old retractions again as segments | 2.3 GB at the upgrade. The large records of 0.1 serve as segments where they are |
| Keep retracted references in SQLite | Random keys touch most pages in each batch; the link delivers 330,000 a second. Not built. Sorted, mapped runs replace the table |
| A prefix on payloads that stores may reclaim | Built, then removed: dead records between segments fragment the stores' inventories. Two index ranges of a stream do the same |

A run records the segments that it holds, so a damaged run is deleted and applied again. Every live document is checked
against the runs at each start.

## Steps

`benchmarks/ledger.py`, on 32 shared CPUs with a load average of 5 to 43, so differences under 20% mean little.

| Change | Single retractions, p99 in ms |
|---|---|
| First version, 100 a second | 5,700. They saturated at about 75 a second |
| No fsync for small runs | 7,097. A wrong guess: threads queued for the store's lock, and its holder for the GIL |
| Concurrent requests share a commit | 121; then 140, 132, 133 with 2M behind them |
| A harder load: 20 a second, beside 10,000 IDs a second in requests of 3,000 or of 50,000, with 27,000 accounts in each checkpoint | 224 or 280 |
| Checkpoints encode lazily, and merges over 1 MiB leave the commit path | 180 or 163 |
| One bulk upload at a time | 160, 143, 132 or 153, 577, 147 |
| The same with 20M behind them | 235, 286, 224 or 906, 238, 405 |

The target of 150 ms is missed under the harder load, which is 17,000 times a member's mean rate. The network accounts for at most
71 ms. The rest is probably the GIL, which a commit reacquires several times for each run while bulk work holds it; that was not profiled.

The harder load also showed an 8 s step in a restart that had nothing to do with retractions: the last askers were compared with
all accounts once for each release record, and now are once for each day.

An empty disk with 20M recovered at 75% of the link in the first version, and at 66%, 60% and 67% on the busier machine, applying
8 MiB of segments at a time. Groups of up to 28 MiB should cost less for each ID, but their one run, at a load average over 100,
gave 46% and 541 MiB. With no evidence of a gain, the change was reverted.

## What still grows

- Each boot reads one entry for each import batch ever made. A million took 6.3 s and 820 MiB; 20 million documents in full batches make 2,000.
- A checkpoint lists about 25 bytes for each segment, and a start verifies every run: 1.2 GB of sequential reads at 20M.
