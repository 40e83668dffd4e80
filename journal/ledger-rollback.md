# Noticing a rollback of every store

## Problem

With empty store volumes and an older backup, a silo cited a retracted document and `doctor` passed. Both copies of the ledger
agreed, so neither could show the loss. A former primary also ignored a pause, which only the standby's files held.

## Options

| Mark in the trust directory | Fault |
|---|---|
| The last boot's counter | Misses a rollback within that boot |
| The last record's key, which the stores must hold | A running silo appends to emptied stores, so they hold the last record and none before it |
| **The end of a gapless prefix** | None found |

The first two were rejected on paper. For the third, an append keeps its index until it succeeds, and is confirmed only after all
earlier ones. Each boot starts with a checkpoint that says how far it has read each earlier boot. The mark is synced before a
retraction or reservation is acknowledged, which took 2.2 ms here; concurrent appends share the write.

A silo that covers its mark refills the stores, even while it runs: any rollback restarts a store, and a changed incarnation
triggers a listing. At first that was silent. But saved answers stay lost and only silos can tell, so `doctor` now fails until the
member accepts the loss. A silo that cannot cover its mark waits. Accepting that loss pauses it, so that retractions can be repeated first.

Controls are last-writer-wins registers in both the trust directory and the ledger. Their versions are clock times, because a
command must work on a stopped silo that knows nothing of a standby. A veto of the stores' own measurement would close the links
that carry it, so it acts as a pause until it is appended.

## Evidence

`python -m verification.simulation.rollbacks` runs the production session on two machines, and rolls back or empties all stores.

| Code | Seeds | Failed |
|---|---|---|
| As built: 2,009 rollbacks, 2,937 boots, 682 refused boots, 513 repairs | 400 | 0 |
| Without the mark | 50 | 23 |
| Without controls in the ledger | 50 | 42 |

The checker's first invariant was too strong: that a serving silo has every acknowledged entry. A standby's mark says nothing of
the primary's entries, so after a rollback only the machine that acknowledged them can notice. `docs/threat-model.md` states this.
