# The silo's ledger

## Entries that commute

The local copy and the stores' copy overlap in unknown ways, and an unacknowledged entry may appear at one boot
and not at the next. Ordering them would need a reconciliation protocol. Every entry is instead idempotent and
commutative, so recovery is a union, and "what the store lacks" is whatever changes the state when it is merged.

The first version wrote a checkpoint only at boot. At 0.45 top-ups/s of about 300 bytes, 90 days of uptime would
leave 1 GB to replay (extrapolated). The silo now writes a checkpoint whenever the ledger has doubled.

In 0.1, replay still read every retracted ID. [ledger-history](ledger-history.md) has what replaced that.

## Recognizing a repeated import

A silo with an old disk must know which documents it lacks, and notice when they are back.

| Ledger holds | Size for 20M documents | Recognizes |
|---|---|---|
| A hash of each file | Negligible | Only the same bytes; nothing imported through the SDK |
| 8 bytes for each document | 160 MB, replayed at every boot | Everything |
| A digest of each batch of 10,000 | 0.6 MB | The same batches; not `import A B` after `import A` and `import B` |
| **The digest and first fingerprint; all fingerprints up to 2,000** | 0.6 MB | Small imports in any form; large ones as a consecutive run anywhere |

Sizes are calculated. A large import in a new order is not recognized, and needs `accept-loss`.

## The order of repeated imports

`status` listed lost imports by name, so following it put March's "confirmed mule" over April's "cleared". Each batch now has a
sequence, and `status` follows it. That is not enough, because importing a directory also goes by name.

| Design | Result |
|---|---|
| Accept repetitions only in order | Not built: it rejects any order of disjoint files, which is the usual case |
| Skip a document that a later import replaced | Not built: a large batch is recognized only after its commit |
| A repetition is a new batch with the old one's sequence | Built, and wrong. `april march` with 13,000 documents each made a batch that mixed both, and after a second loss no order satisfied the ledger |
| **The original entry stays, under the tokens of its repetitions** | Kept. An older batch that overwrites a later one's document makes that one missing again |

A property test imports three overlapping files in random orders, with restarts and disk losses between. It found two more faults, both
after a restart: an already repeated file counted as new, and an overwritten one was forgotten. A recovering silo therefore recognizes
stored batches too, and records in the ledger those that it requires again.
 Unknown content that arrives during recovery counts as newest. The silo cannot tell a daily feed from an old
export, so if a repetition overwrites it, `status` names it and the administrator decides.

0.1 shuffled imports at each checkpoint, so their order before that checkpoint is unknown.

## Resuming an import

The first design skipped the leading batches of an import whose files had the same sizes and times. It was written
and then removed, because it could give a wrong result: import X, let import Y commit a batch and crash before the
ledger, then import X again to undo Y. The second X was skipped.

The document store already skips unchanged documents by content, so repeating the command is the resume. For
600,000 generated documents and 6 worker processes, on a busy machine, one run each: 12.0 s the first time, 4.4 s
again, and 1.9 s to parse alone. Skipping would have saved at most 2.5 s.

## Acknowledging a retraction

Checking retractions on the event loop just before sending would need a second search, charge and log record for
the rare reply that is stale. The check runs before the charge instead, and the acknowledgment waits for the
replies that have passed it. The query path pays one integer comparison.

With three stores on loopback and 10,000 documents, 500 single retractions took 6.3 ms at the median, 15 ms at p99
and 65 ms at worst. 50,000 at once, of 600,000 documents, took 0.6 s. No queries ran meanwhile.

A superseded silo gets no batches, so it never appends and never learned that it was fenced. It now asks every 3 s.

## Memory after two million retractions, in 0.1

The whole encrypted ledger stayed in memory for the next checkpoint. A payload now leaves memory once the local log holds it,
and only its salt stays. If the log later lacks one, the silo writes no checkpoint until it restarts, so the stores' copy stays complete.

| Design | Idle MB before and after, one run each |
|---|---|
| All payloads in memory | 73, 142 |
| Salts only, in a set | 73, 120 |
| Salts in one `bytearray` | 80, 127; 80, 121 |
| A checkpoint decodes 1 MiB of IDs at a time | 78, 104 |

The third row came from a wrong guess, that the salts kept freed arenas resident. The cause was the checkpoint's set of two
million strings: afterwards 77 arenas of 1 MiB held 38 MB of objects. The retraction took 28 s before and 35 s after, on a busy machine.
