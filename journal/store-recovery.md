# Store recovery and fencing

## Problem

A store's disk can come back empty or old, and the operator can run two copies of a store. The
starting design prescribed amnesia at every boot and incarnation vectors. It left open how a cold
start collects its replies, what a superseded store does, and how a lagging store rejoins a stream.

## A cold start needs more than discarding superseded replies

That protocol lets a store recover from all other slots, recovering ones included. If only the replies
of superseded incarnations are discarded, this order leaves one copy of a saved record among five
voting stores, although no more than two are ever damaged at once:

1. A record is saved on A, B and C. C and A are wiped.
2. C lists A, which is recovering and empty. A then recovers, in the same incarnation.
3. B is wiped. C lists B, D and E, has now covered all slots, and votes without the record.
4. B recovers from C, D and E. Only A has the record.

The listings were each current, but not at the same time. The fix: any change of the vector discards
*all* coverage. Every counted listing is then requested after a moment at which all the counted
incarnations were running, and at that moment one of them had the record. It costs one more round
trip per change, and no copying.

This was found on paper. **The random simulation misses it** (0 of 300 seeds), and it needs five
slots and three faults, which the model checker does not finish. `tests/replication/test_replica.py` scripts the order,
and the losing rule stays runnable as `--mutation single-pass-cold-start`.

## Other choices

These were decided by argument; only the chosen option was built.

| Question | Rejected | Chosen |
|---|---|---|
| Gaps in a stream | Contiguous streams: a store that missed one append cannot vote until it is repaired, and a timed-out append must be resolved before the next | Any store accepts any index. The inventory is a set of ranges |
| Choosing an incarnation | A separate round to read a majority's counters | Announce the disk's counter plus one, and go higher if a peer knows a greater one. The same rule handles clones |
| A superseded store | Exit. A boot that announced itself to one peer and died would take down its live successor | Stop voting and recover again, after a delay that doubles up to 8 s |
| A silo's counter | The majority's maximum plus one. A dead boot that fenced only a minority can tie, win on its key, and fence the live silo once repair spreads it | At least the Unix time in ms. Safety does not use the clock |
| Vectors in clients | One per client, sent to stores. A member could forge incarnations | One per operation, never sent |
| Repair | A second protocol beside recovery | One loop, with a cursor per peer |
| Fences in acknowledgments | All of them: about 6 KB at 120 silos | Those changed since the version that the aggregator last saw |

## A mistake: unauthenticated checkpoints

The first version trusted the start of replay that any store reported. Store disks cannot be sealed,
so one edited disk could have hidden every retraction of a member, or replaced an entry with a copy
of another valid ciphertext. The hash chain has no key and does not help. Entry positions and
checkpoints now carry a MAC under the member's key, and a store that serves a wrong one does not vote.

A review then found that a checkpoint's stream name had no length limit. One member could have made
every listing exceed the frame size, and so blocked all recovery. The property tests had generated
only short names. Stream names are now bounded in the decoder.

## Evidence

3,000 simulation seeds ran 23.5 million messages, 692,049 saved answers, 504,948 ledger entries,
18,920 wipes, 18,566 rollbacks, 6,727 clones and 11,770 total power losses with no violation of
safety or liveness. The simulation found no bug in the unmodified code, so its worth rests on the
mutations:

| Safeguard removed | Failing seeds of 300 | Spin, 3 slots |
|---|---|---|
| Incarnation vectors (the three-step loss) | 14 | Violates `is_durable` |
| Catch-up before voting | 266 | Not modelled |
| Rejecting fenced appends | 160 | Violates `is_replayed` |
| Copying fences | Not a mutation | Violates `is_durable` |
| Reserving before releasing | 129 | Not modelled |
| Discarding all coverage | 0 | Needs 5 slots and 3 faults |

| Model | States | Time | Result |
|---|---|---|---|
| 3 slots, 1 fault | 54,095 | 0.5 s | Verified |
| 3 slots, 2 faults | 2,903,309 | 22 s | Verified |
| 3 slots, 3 faults | 73,478,511 | 601 s, 8.9 GB | Verified |
| 5 slots, 1 fault | Over 17 million | Stopped at 420 s | Incomplete; no violation seen |

Slots other than the cloned one are interchangeable, so the model now sorts them after every step. `USE_READER=0` also drops the
fencing successor, and checks only durability. These runs shared their CPU.

| Model, with symmetry reduction | States | Time | Result |
|---|---|---|---|
| 3 slots, 1 fault | 27,337 | 0.7 s | Verified |
| 5 slots, 1 fault | 5,442,252 | 499 s, 1.0 GB | Verified |
| 5 slots, 1 fault, durability only | 16,840 | 2 s | Verified |
| 5 slots, 2 faults, durability only | 8,215,200 | 621 s, 1.5 GB | Verified |
| 5 slots, 3 faults, durability only, `DISCARD_ALL=0` | 2.5 GB | Stopped at 25 min | Incomplete; the cold-start loss was not reached |

The second fault multiplies the states by 490 and the successor by 320, so either next step extrapolates to billions of states and days.

The simulation does not run the asyncio adapters or the files; the process tests do.

## Two votes that should not have counted

**A repairing store.** A store that finds a corrupt answer kept voting, because a fetch needs only one copy. Audit listings came later, and
trust a majority to omit nothing. With one store corrupt, one behind and one paused, `audit` listed 5 of 10 answers and exited with 0.
Starting a new incarnation, as for a corrupt ledger entry, would also stop that store's appends, so one bad sector and one stopped
replica would stop the service. It now refuses only listings. Recovery made the same assumption: with five slots, a wiped store could count a
repairing peer among its three, and become `ready` without the record. It now counts only `ready` peers.

**A vote from before a total loss.** An operation merged the vectors of all replies that it had ever received. Emptied stores count their
incarnations from 1 again, so one earlier vote could supersede all later ones, and a silo noticed the loss only at its 120 s timeout.
A shorter timeout would repeat large appends on slow links. Resetting the operation at each superseded vote lets a fast stale clone starve it.
The operation now keeps each slot's latest vote, and asks the voters again after 1 s while a vote is superseded. That needs no new proof,
because forgetting a reply equals losing it, which the model already allows.
