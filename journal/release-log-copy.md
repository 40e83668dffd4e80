# A second copy of the release log

## Problem

The release log was only on the silo's disk and in its backups. A failover lost 613 of the current file's 836 records, and with them who had received
which document, and every finding reference since the backup. `export-log` named the gap, and `doctor` passed.

## Options

| Option | Result |
|---|---|
| Append the records to the shared stores | An estimated 360 GB a day at 400 queries/s, more than the answers. A record's size depends on its findings, so it would also need padding. |
| A receiver process on another machine | It is the passive standby's transport, but cannot be a default: every member would have to deploy one first. |
| Copy whole files periodically | Loses the last interval, and the ledger's anchors do not show the last 3 s. |
| **Encrypted records in a directory, written before the reply** | Works without configuration in `trust/`, which the guide already puts on another volume, and across machines on a network mount. |

## Design

The unit is a record with its file's name and its offset, which never change. Copying is therefore a union of sets: idempotent, in any order, and safe while two
processes share the directory during a takeover. A standby's link can carry the same units. Only `CopyDirectory` knows that the target is a directory.

One reconciler does catch-up, restoration and scrub, by comparing both sides of a file. A first draft kept a cursor for each file. It needed the end of every
file at each start, and could not notice a damaged copy. The reconciler shares the interpreter lock with releases, so it pauses 9 ms after each 1 ms.

Restoring every file that the disk lacks would undo a member's archiving. Archiving removes the oldest files and a loss the newest, so a start restores only
from the oldest local file on. Readers use the copy for the rest, and check whichever content they use against the ledger's anchors.

A first version left only 256 MiB free. With the default on the data volume, an upgrade would have filled that volume with years of old logs. A copy now leaves as
much free as it takes, up to a tenth of the volume.

A network mount can block for minutes, so no release, status or stop touches it. A release waits at most 0.1 s for another thread, and after one timeout none waits.

## Cost

`experiments/release_log_copy.py`: 1,000 appends of 2,500 bytes, both directories on one ext4 virtual disk of a shared 32-core VM at a load of 16. Three alternating runs.

| | CPU µs for each append | p50 ms | p99 ms |
|---|---|---|---|
| One copy | 132 to 287 | 0.23 to 0.46 | 5.9 to 10.9 |
| Two copies | 703 to 1,033 | 0.84 to 2.72 | 16.7 to 18.6 |

The two writes are sequential, and each append wakes two threads. Neither was optimized.

## What remains

A silo does not yet record on the stores that its copy is behind. If the copy fails and the disk is lost within the next 3 s, no anchor shows the releases of those seconds.
