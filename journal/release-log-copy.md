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
The file systems of `data/` and `trust/` block the silo anyway if they hang, so there the releasing thread writes the copy itself, until a write takes 0.1 s.

## Cost

`experiments/release_log_copy.py`: 500 appends of 2,500 bytes, 3 ms apart, with both directories on one ext4 virtual disk of a shared 32-core VM at a load of about 40.
Three runs. The modes alternate with each append, because separate runs differed by more than the modes do. A log without a copy took 354 to 459 µs of CPU.

| | CPU µs that the copy adds to an append |
|---|---|
| First version: a sender thread, and a subkey for each record | 775 to 810 |
| The releasing thread writes | 520 to 580 |
| One subkey for each writer, with counter nonces: the cost on other file systems | 572 to 618 |
| **Both: the default** | 336 to 413 |

What remains is the second durable write, which adds 2 to 3 ms at p50 on that disk. Without its sync, a power loss and then the loss of `data/` would lose releases, so it stays.
A hard link would cost nothing on one file system, but shares the original's damage. The two writes are sequential, because a failed first write must leave no record in the copy.

## What remains

After a failure of the copy, [replies wait for an anchor](bugs/failed-release-copy-is-not-anchored.md). If the disk is lost while the copy only lags, no anchor may show the last releases.
