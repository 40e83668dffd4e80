# Complete answers

## Problem

While one of 120 silos paused for 2 s at a time, 28% of answers lacked it, although its reply came, already charged, within the user's 3 s.
A silent silo and a slow one looked alike, so each pause also cost some answers the whole 250 ms grace period.

Figures are single runs on a 32-core machine whose load average was 20 to 65 from other work.

## Telling silence from work

| Option | Verdict |
|---|---|
| A shorter grace period | It drops the largest silos, which hold the most. |
| A progress frame every 20 ms | It also notices a pause that begins during a search, which delays about one batch per aggregator. But a small silo searches and writes its log on the event loop, so one slow write would look like a pause. Not built. |
| **One acknowledgment per batch, before the search** | A silo that has acknowledged keeps the grace period. The number of frames is constant, so it cannot depend on hits. |

The expected round trip is TCP's estimate. A sample is clipped, or one pause would teach the aggregator to wait for the next. The margin also counts
from the quorum's acknowledgments, because a stall of the aggregator or of its machine delays all of them together.

With 12 silos behind 40 ms links, and with 24 on loopback, at 400 queries/s, no first answer missed a healthy silo. One 4 s phase with 12 silos, in which
latency jumped to 700 ms for an unknown reason, had 99.81% of them. 120 silos on CPUs that could not sustain the load had
99.77%, 99.84%, 99.97% and 99.98%.

## Second answers

A batch now stays open until its deadline, and each query waits on it for its own condition. That also removed the separate batches of
`wait_for_all`. If no reply arrives, the first answer is returned again: saving a copy would double the stores' load for as long as a silo hangs.

The hard part is the moment when a silo resumes. It has 80 batches to search, and the aggregators and clients get 800 second answers at once.
24 silos of 1,000 long documents, 400 queries/s, with a replica restarting and a silo pausing for 2 s every 6 s:

| Change, cumulative | First answers' p99, ms | Second answers' p99, ms | Load average |
|---|---|---|---|
| None | 522 | 2,807 | 22 |
| A silo is stalled until it has answered its old batches, not just its newest | 644 | 3,053 | 64 |
| The silo serves its backlog oldest first, and newest first only after a batch has expired | 568 | 2,627 | 63 |
| Second answers are paced at 50 batches a second, but not past their deadline | 187 | 2,590 | 39 |

The first change was a wrong guess about the cause: first answers were not waiting for the silo, but for the aggregators' and clients' CPUs.
Newest-first order had suited a service that could use no late reply. Without faults, p99 was 102 to 148 ms.
Three later runs of the faults, at load averages of 45 to 75, had a p99 of 275, 353 and 1,211 ms. In the last, only 88% of answers were complete within 3 s.

## Release tick

A coordinator sees when each response leaves. 1,500 identifier questions, one at a time, to 3 silos of 300 documents:

| Tick, ms | Median, ms | With a match minus without: median; mean of the fastest 95%, ms | Probability that a match is slower |
|---|---|---|---|
| None | 11.6 | 0.38; 0.59 | 0.54 |
| 10 | 13.2 | 0.11; 0.63 | 0.51 |
| 25 | 28.0 | 0.03; 0.05 | 0.52 |

The probability's standard error is 0.015. A tick near the size of the noise hides the median but keeps the mean, because the noise dithers it. A tick of the wall clock would do the same at any size,
so ticks count from the batch's departure. Batches of up to four queries use 25 ms. A larger one already mixes its queries' times, and uses 5 ms.
[Padding](batch-latency.md#the-release-tick) later replaced both ticks.
