# Daily limits that survive a lost disk

## Problem

A silo's disk can come back old or empty, and a paused process can wake up beside its standby. So the
counts must be in the store before a passage leaves. A round trip to the stores is 40 ms, and 120 silos
see every query. The timing and size of the appends are visible to the operator, so they must not depend
on hits.

## Options

| Option | Why not |
|---|---|
| Append each batch's charges before replying | Adds 40 ms to every answer, and about 6,400 appends/s at 850 queries/s in batches of 16 (calculated, not built) |
| Top up when the real count nears the reservation | The top-up reveals that this investigator's queries hit |
| Hold `top_k` for each query in flight, and refuse past the limit | Refuses wrongly: 64 concurrent queries that match nothing would exhaust a limit of 60 |
| Reserve a burst's worst case, then search (the first build) | A crash forfeits that worst case: 20 queries that matched nothing lost a whole limit of 60 |
| **Count twice** (chosen) | Real passages decide refusals. `top_k` per plan, refused plans included, decides top-ups and waits. |

The first three were ruled out on paper. In the chosen one a batch is searched and charged, and its reply waits
only if its plans pass the reservation. Every top-up reserves the real charges plus one block. The limit is checked
again at the charge, which gives concurrent queries the result of a serial order.

## Figures

`experiments/release_top_ups.py`: the production `Quota` in simulated time, 850 queries/s for 300 s,
3,000 Zipf investigators, 45 ms per append.

| Daily limit | Top-ups/s per silo | Batches delayed |
|---|---|---|
| 1,000 | 17.7 | 8.3% |
| 3,000 | 15.3 | 0 |
| 10,000 | 6.4 | 0 |
| 100,000 (default) | 0.45 | 0 |
| 1,000,000 | 0.02 | 0 |

The default follows from the stated load: 400 queries/s for 8 hours over 3,000 investigators is 11,500
passages each, so 10,000 would refuse an average one. A member should lower it to what it is willing to
disclose. Low limits cost appends because a crash may forfeit only 5%.

## Wrong first guesses

- **Reservations only grow.** A burst that matches nothing must reserve for its worst case. With a merge by
  maximum, that reservation stays, and a later crash forfeits the whole limit. Records now carry a sequence
  number and the last wins. That is safe because each top-up also covers everything admitted before it.
- **Any forfeit makes the silo "missed".** After one crash, nobody could ever be refused that day. Now an
  investigator who provably spent about half of the limit is refused, and otherwise the silo is missed.
- **A batch that waits can wait for the next top-up.** If it arrived while its day's opening was in flight,
  no next top-up was due. Found by reading the code; the random simulation checks safety and missed it.
- **The opening block needs no names.** True for the limit, but after a crash `usage` omitted everyone who
  had not reached a top-up. New names are now appended too, at most once in 3 s ([at first after a burst of 10](start-up.md#a-new-clusters-first-04-s)).
  The fault harness then caught names lost inside those 3 s, so a boot also reads the release log's tail.
  That log is lost with the disk, so aggregators now send a connecting silo the day's askers too.
- **Charging before the wait drains a silo that is cut off from the stores.** Not if a reply that expires while it
  waits is refunded, and the next top-up corrects the ledger.

## Left open

A crash loses the replies in progress, and their real passages stay charged. In one investigator's burst of hits that
can exceed 5%. No design avoids it: one batch is one frame, the ledger must cover all of it before it leaves, and a
successor cannot know whether it left. Sending one block per round trip would bound the loss to one batch, but at low
limits it would hold everyone who shares those batches past the deadline. At the default limit a full batch is 0.2%.

`usage` still omits a newcomer of the last 3 s if the silo's disk and the aggregator's memory are both lost. Removing that
means holding each investigator's first reply of the day for a round trip to the stores, at all 120 silos. With 3,000
skewed investigators at 400 queries/s, most batches of the first minute would wait (calculated).
