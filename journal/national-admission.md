# Admission and the end of the wait at 2,700 members

## The window

Its rules were made for a quorum of 20 ms and one batch at a time. At 2,700 members a quorum takes 250 ms without any load, and the leaves merge all roots' batches.

- The target of 0.35 s was close to the usual time, so the window sank to its minimum of 31 queries a root.
- A backlog left only when all of it fitted, and a "delayed" batch let no partial one overlap. That is stop-and-wait, at about 60 queries/s a root.
- The same minimum, 945 in all, was too large for a service that has lost most of its capacity. Every batch then timed out.

Above 256 members the target is now 1 s, any free part of the window is used, and a root's window is 12 to 96. It starts at its maximum. A slow batch cuts it to twice the outstanding cost, divided by the square of the time over the target.

`python -m journal.experiments.national_admission` puts 30 production queues before one shared queue of fixed capacity, with 1,500 queries/s for 30 s. One root gets a tenth of them. It models no CPU, client or retry. One seed; the changes were not run apart.

| Scenario | Answers/s: before; now | Refused | Timed out | Answers' p99, ms | Refusals' p50, ms |
|---|---|---|---|---|---|
| Quorum after 250 ms | 1,458; 1,488 | 1,044; **0** | 0; 0 | 685; **428** | |
| After 400 ms | 1,413; 1,488 | 2,356; **0** | 0; 0 | 846; 607 | |
| 600 ms later for 3 s | 1,375; 1,490 | 2,382; 93 | 0; 0 | 1,628; 998 | 358; 355 |
| Stores stop for 0.5 s | 1,453; 1,488 | 1,063; **0** | 0; 0 | 714; 509 | |
| Capacity of 1,400 | 1,405; 1,426 | 2,431; 1,595 | 0; 0 | 894; 1,389 | 231; 246 |
| Capacity of 750 | 748; 749 | 20,910; 21,422 | 0; 520 | 2,228; 2,370 | 606; 236 |
| Capacity of 400 | **92; 399** | 30,955; 31,997 | 7,677; 1,587 | 2,497; 2,309 | 691; 249 |

The price is in the last three rows. Slightly above capacity, answers take 0.5 s longer. A sudden overload of two to four times first fills the large window, and some queries of its first seconds time out.

**A target of 0.62 s was a wrong guess.** In the fifth national run, starved machines made a tenth of the quorums take over 0.98 s, and roots that were 65% busy refused 61,752 requests. Refusing shortens no such delay.
With a quorum after 0.8 s at any load, the model answered 480 of 1,000 queries/s, and with the target of 1 s all. The slow-save rule also counted second answers, which yield to other work on purpose, and no longer does.

**The model hid a starved root.** A replay of 2,700 links put three roots on one CPU, and offered 400 queries/s for 25 s. The first version divided a service's window among its roots, so each had 90 to 900, and most of its delay came after the quorum.
The bounds are now those of one root, and the age of its oldest save counts too. One run each; clients hold bulk calls, so their latencies say little.

| Rules | First answers | Of those, over 3 s in the root | Second answers | Refusals' p50, and maximum, ms |
|---|---|---|---|---|
| About those of small rosters | 9,311 | 21 | 6,416 | 545; 2,920 |
| First version | 9,955 | 414 | 3,895 | 785; 12,952 |
| Bounds for each root | 9,519 | 0 | 7,618 | 546; 2,904 |
| **Also the target of 1 s, and no hold for second answers** | 10,823 | 1 | 8,753 | 544; 2,906 |

## The slowest tenth

In the [third national run](national-runs.md), one to three silo machines were always behind, and first answers waited 430 to 665 ms beyond the quorum. Those are 3 to 8% of the roster, far more than the 0.5% of `nearly_all_replied`.
Once the awaited silos are at most 10%, by count and by size, the wait now ends 310 ms after the queries' tick began. That also covers one leaf that has not reported. A supplement adds the others.

**A replay did not show a gain.** It stopped a twelfth of the silos for 0.15 to 0.5 s at a time, at 90 queries/s. The wait beyond the quorum had a p99 of 146 ms without the rule and 145 with it, in one run each.
A stopped silo is silent, which the older rule already detects. The new one bounds the wait for silos that acknowledge and then lag, which the replay cannot produce.
In the fourth national run, with a limit of 250 ms after the send, that wait had a p50 of 63 ms and a p99 of 192. Many other changes came between the two runs. That limit then set the median, and was lowered to 210 ms.
