# The identity of an archive

## Problem

A store deleted a log file once it had read both copies back and hashed them. That proves that two *locations* return the bytes, and not
that they are the archives. With both directories unmounted, the proxy created them again below the mount points, the hashes matched,
and the answers disappeared when the mounts returned. Two URLs of one bucket passed in the same way. The first design even relied on
the fault: it refilled any empty location, and a test required that.

An emptied archive and an empty mount point cannot be told apart, so a person has to say which it is.

## Options

Only the chosen designs were built. The others were rejected by these arguments.

| Question | Rejected | Chosen |
|---|---|---|
| What marks an archive | That its directory exists: so does a mount point. Its device number: it changes at a remount, and a bucket has none. | An object with the service ID and a random ID |
| Who creates it | The proxy at first start, or `replica init`: both also run on a replacement machine, whose mounts may be absent. | A separate command, and `cluster up` for a location that is new to it |
| Where the expected ID is kept | In `replica.toml`: each replaced archive would need an edit and a restart of every replica. In the stores: more enclave code, and a new record type. | Nowhere. Any two different archives of this service keep an answer safe. |
| Naming a swap | Remembering the IDs in the proxy: one that restarts during a swap would refuse the *correct* mounts afterwards. | The identity has the location of its creation, which must not be the other archive's. |
| Archives of 0.2.0 | Adopting one with any segment: 0.2.0 may have left some below a mount point, and another service's archive has segments too. | Adopting one that has all of up to 64 segments that the store's manifests name |
| A dead proxy | Exiting, so that systemd restarts the replica: a common cause would then stop all three stores for an optional function. | The launcher holds the listening socket, and starts a new proxy on it. |

The last choice costs the launcher its confinement when archives are configured, because a child inherits Landlock. The launcher
reads only the platform's socket, and its proxy was never confined.

A check before a write leaves a window for an unmount. The proxy therefore opens the directory once, and reads the identity and writes the
segment through that descriptor. The store checks again after reading the copies back, because an alias that appears after the upload
would show it one copy twice.

## A missing log file

The archiver treated every `OSError` as a failure of the archives, including its own `stat` of a deleted log file, and retried forever.
Errors of the proxy now have their own type. Skipping the file would not have been enough: its live ledger entries and fences were
to be rewritten at that moment. The store verifies all its records, so that repair copies the missing ones, and restates its fences.

## Result

`tests/archive/test_campaign.py` asks continuously while it removes, unmounts, swaps, aliases, replaces and empties the archives, and kills
all three proxies during each fault. Renames and symbolic links stand for mounts. On its first run, all three replicas named each cause, no question
was refused, and all 164 answers were fetched and listed from the archives.

SeaweedFS rejects an upload that differs from its `Content-MD5`. No bucket with Object Lock was available.
