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
| Charge after the search, then wait for the ledger | A silo that is cut off from the stores keeps charging for replies that it never sends |
| **Count twice** (chosen) | Real passages decide refusals. `top_k` per plan, refused plans included, decides top-ups and waits. |

The rejected options were ruled out on paper. In the chosen one a batch waits before its search, so
nothing is charged unless it is about to leave. The limit is checked again at the charge, which gives
concurrent queries the result of a serial order.

## Figures

`experiments/release_top_ups.py`: the production `Quota` in simulated time, 850 queries/s for 300 s,
3,000 Zipf investigators, 45 ms per append.

| Daily limit | Top-ups/s per silo | Batches delayed |
|---|---|---|
| 1,000 | 17.7 | 8.0% |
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
  had not reached a top-up. New names are now appended too, at most once in 3 s after a burst of 10.
  The fault harness then caught names lost inside those 3 s, so a boot also reads the release log's tail.

## Left open

A crash during a burst forfeits the burst's worst case, which can exceed 5%. One batch is one frame, so
its passages must all be reserved at once.
