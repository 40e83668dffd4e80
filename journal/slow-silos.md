# Slow silos

## Problem

0.2.0 gave up a silent silo, but waited the whole 250 ms grace period for one that acknowledged and was merely slow. With about five starved machines among 120, the median answer took 449 ms.
Admission also measured a batch until its last reply, so those machines set the load too. Second answers had three faults of their own, and died with their aggregator.

## Which silos a first answer waits for

| Option | Verdict |
|---|---|
| Skip a silo while three batches are overdue, as in 0.2.0 | A silo that always replies after 200 ms is never overdue. One that drops expired work looks current again at once. |
| Skip it while one is overdue | It cut a pause's p99 from 360 to 227 ms in a prototype, but lets one costly query decide, and has the same blind spot. |
| A shorter grace period | It drops the largest silos on exactly the costly queries. Not built. |
| **A score over batches, with hysteresis** | A silo lags if about a fifth of its batches trail the quorum. |

Lateness is relative to the quorum, so a slow network or a busy aggregator makes nobody late. The cost is that a healthy silo which is always 60 ms behind the quorum is only in second answers;
`silence_margin_ms` moves that line, and `silo_lagging` shows who is beyond it.

Two details came from runs:

- A resumed silo needs up to 24 timely batches to clear its score, and in a small consortium it would often be the last by a millisecond. So lagging silos first got 10 ms beyond the quorum.
  With two of 12 silos starved, every answer then paid it: p50 was 82 ms against 57, in single runs on a busy machine. Now only a silo whose score is falling gets it.
- A batch first counted as late when its reply or the grace period's end came. When five of 120 silos were starved, most batches waited out the grace period for a whole second.
  Now it counts as soon as it trails, and open batches stop waiting when the silo begins to lag.

## Second answers

| Fault | Change |
|---|---|
| It used the fences read for the first answer, so a superseded silo contributed | It reads them again |
| A silo that disconnected counted as having replied, so a needless answer was saved | It needs a contributor that the first answer lacks |
| One late silo's limit refused it, and discarded another's charged reply | A limit refuses it only if nothing else was added |

If the aggregator has died, the client repeats the call with its ID. It names the first answer, and the new aggregator reads that record to check the asker and the query. Otherwise it would sign
a link between two answers on the client's word. The repeat first had a deadline of its own, and `wait_for_missed` then took up to 4.5 s; it now shares one.
