# Throughput on ten CPUs

## Problem

On an idle machine the first comparison gave 570 to 680 queries/s in a closed loop, against OpenSearch's 377.
Only 5.5 of the 10 CPUs were busy.

The first guess was the silos' cost for each batch. Their profile was flat, though: about 0.85 ms for a batch of 12,
of which the search is 15%. A wall-clock profile of the aggregator showed the cause. It spent 26% of its time in
`send_frame`, because each silo that it woke preempted it. Its CPU time stayed near the 80% at which clients start to
use another aggregator, so almost no traffic moved, although it was saturated.

## Each change

120 silos of 10,000 documents on 10 CPUs of an idle machine. Each row adds to the one above, and is one run of 7 s with
512 concurrent queries, then 4 s at 400 queries/s. CPU time includes the client.

| Change | Queries/s | CPU ms a query | Of which the client | CPU ms at 400 queries/s |
|---|---|---|---|---|
| None | 491 | 10.5 | 1.01 | 12.6 |
| The client waits for a route's failure, and does not poll each request every 50 ms | 490 | 10.2 | 0.71 | 14.1 |
| Silos run as `SCHED_BATCH`, in one session | 738 | 11.4 | 0.75 | 21.4 |
| The batch interval grows linearly with the last batch | 985 | 8.7 | 0.64 | 19.8 |
| Enclaves keep freed buffers | 890 | 9.7 | 0.70 | 18.2 |
| Two batches in flight, not four (not kept) | 1,375 | 6.4 | 0.52 | 15.8 |

The host's speed drifts: the last row's client is 25% cheaper with no change of its own. The last two rows therefore
prove nothing. Two batches in flight deserves a repeat. It was not kept because two costly batches would then block all
others, and it halves the capacity over a long round trip. Keeping buffers rests on the profile alone, in which page
faults were a few percent.

The last column shows a cost. Once the aggregator looked busy, it spilled at 400 queries/s, and a second aggregator
sent batches of five at the full batch rate. So the final rule stretches the interval by the square root of the last
batch's size, up to 2.2 times, which also slows a lightly loaded aggregator. Questions asked one at a time wait no longer.
Spilling starts at 87% and reacts four times as fast. On 32 CPUs at 400 queries/s, all changes together cut 24.7 CPU ms a
query to 14.0, and raised the median from 45 to 86 ms. `MAX_INTERVAL_FACTOR = 1` restores the other side of that trade.

The final comparison reached only 693 to 809 queries/s in a closed loop. OpenSearch and Sphinx then loaded the machine's other 20 CPUs.
Alone, with another load generator, nearly the same code reached 1,068 to 1,240.

## One session for all silos was a mistake

Linux gives each session one CPU share, so other busy sessions starved all 120 silos together. On 2 CPUs of a busy
machine at 20 queries/s, none of 160 answers was complete. With a session for each silo, on two other CPUs, all 160 were.
Each silo has its own session again, and keeps `SCHED_BATCH`. On an idle machine that costs 15%: 891, 1,039 and 1,035
queries/s in a closed loop, against 1,068, 1,240 and 1,215 in alternating runs.

## The second comparison

Between the two, each silo got its own session, answering became cheaper, and the scheduler began to keep at most two
batches in flight when silos are slow. These changes were not measured separately.

| Commit | Closed loop, queries/s | Sustained | OpenSearch | Ratio | CPU ms a query | p99, ms |
|---|---|---|---|---|---|---|
| `cae3c2a` | 693 to 809 | 645, 728, 624 | 362, 353, 347 | 1.8x, 2.1x, 1.8x | 9.7, 8.3, 9.5 | 468, 790, 849 |
| `507e35f` | 914, 993, 982 | 823, 795, 884 | 400, 401, 370 | 2.1x, 2.0x, 2.4x | 9.1, 9.6, 8.4 | 942, 508, 781 |

Sphinx used another 10 CPUs during the first row, and test suites used the other 12 during the second, so the ratios
compare better than the rates. In the second row's first run, a test also shared OpenSearch's CPUs for the last 10 s,
which probably explains its p99 of 481 ms, and a planning benchmark used one of the 20 CPUs for about 3 s.
In the second run, fedanswer refused 424 queries at 894 queries/s. OpenSearch failed at 451 and 417 in the second and third.

## The retraction p99 measured the load generator

`cluster_load` reported a retraction p99 of 199 to 255 ms, against 5 to 15 ms when idle. The suspects were fsyncs, merges
and `SCHED_BATCH`. Grouping one 10 s run's retractions by send time showed another cause:

| Sent | Retractions | Median, ms | Maximum, ms |
|---|---|---|---|
| During the load | 588 | 14 to 29, by second | 68 |
| At its end | 54 | 256 | 288 |

At the end, one generator process retracts its unused documents at all silos at once, and reads all 120 usage reports.
Those retractions exceed 1% of the total, so they alone set the p99: 274 ms with them, 52 ms without. The report now lists
them as `cleanup_retraction_max_ms`, and P4 is still checked for them. The silo did not change. How the burst's
time divides between the generator, the shared disk and the stores was not measured.
A 20 s run after the change gave a p99 of 25 ms, and 194 ms for the slowest cleanup retraction.

## Making each process cheaper

The plan was one batching process that feeds several answering ones, for an estimated 2.5 ms a query. It was never built.
Cheaper aggregators drain their queues in larger batches, which gave the silos the same gain: with 512 concurrent queries, batches
grew from about 20 to 40-50. These runs used 10 CPUs of a machine whose other 22 were busy, so equal code varied by up to 45%.

| Change | Measured alone | Closed loop, queries/s |
|---|---|---|
| None (`5257311`) | | 394, 348, 356 |
| [Client sessions](client-session.md), and failover on one timer (`746e9f8`) | Sessions save 0.24 ms in the aggregator and 0.18 in the client | 877, 1,016, 1,238, 1,026 |
| Direct planning of plain questions, and a cheaper batch in the silo (`888ff37`) | 0.17 ms; 10% of the silos' time | 1,761, 1,439, 1,493 |

The last two rows also had the lower scheduling weight below. Two further changes were not kept:

| Change | Without | With |
|---|---|---|
| All silos together get the scheduling weight of ten processes, at `5257311` | 348, 356 | 533, 620 |
| The same at `888ff37` | 2,081, 1,900, 1,438 | 1,761, 1,439, 1,493 |
| One batch in flight, or two if they are full, even when silos are fast | 877, 1,016, 1,238, 1,026 | 794, 1,045, 1,255, 1,060 |

The first looked like a clear gain and was committed. It only helped an aggregator that needed a whole CPU, and was removed once that
was no longer so.

## What is left

- Sending a batch to 120 silos takes 15% of an aggregator's wall time, in the kernel's loopback delivery and wake-ups.
- A batch costs each silo about 0.65 ms before its first query.

## Larger batches and priorities, not kept

At `982a87f` a closed loop kept about 80% of the CPUs busy, each aggregator used at most 60% of one, and batches held about 35 queries.
The guesses were that silos preempt the aggregators, and that fuller batches would raise the rate. Two 8-CPU machines of different speeds ran each
variant for 8 s at a time with 512 or 1,024 concurrent queries. The variants did not alternate, and equal code varied by about 20%.

| Variant | Queries/s, first machine | Second machine | Queries a batch |
|---|---|---|---|
| None | 1,063, 1,216, 1,152, 1,277 | 670, 805, 1,033, 956 | 27 to 39 |
| Silos at nice 5, 10 or 19 | 1,148 to 1,196 | 738 to 780 | |
| A: an interval of three times the last wait for a quorum, at most 200 ms | 1,151, 1,197, 1,127 | 886, 905, 984, 1,002, 955 | 38 to 57 |
| A, with four full batches in flight and a client window of 1,024 | 1,343, 1,261 | 966, 870 with refusals | 40 to 52 |
| B: A, with that window, spreading, and `MAX_INTERVAL_FACTOR = 6` | 1,346, 1,297 | 967, 985 | 57 to 62 |
| B, with four batches of up to 128 in flight | 1,390, 1,332 | 987, 906 | 58 to 84 |
| A on tmpfs, which is not durable | | 1,058, 1,250 | 35 to 44 |

Batches doubled, and the first machine's CPU time fell from 4.8 to 3.8 ms a query, but the rate rose by at most the noise, and a fifth of the CPU time
stayed idle even without a disk. The load generator also stayed near 60% of a CPU in every variant. The next step is to measure its time in the run queue:
it is one thread among 120 runnable silos, and may be the limit.

## Comparisons between commits

`benchmarks.cluster_load` at 400 queries/s, with 120 silos of 10,000 documents on 32 CPUs of an otherwise idle virtual machine.
The first two rows alternated with each other, and so did the next two. `baseline` was switched to the numba engine.

| Commit | Skewed p50, ms | Skewed p99 | CPU ms a query | p99 without repeats | CPU ms a query | p99 with faults |
|---|---|---|---|---|---|---|
| `baseline` | 46 | 205, 142, 259 | 25.3, 24.6, 24.0 | 101, 114, 94 | 24.8, 24.7, 24.6 | 392, 409, 395 |
| `cae3c2a` | 88, 87, 84 | 151, 148, 160 | 15.5, 14.5, 12.7 | 158, 128, 135 | 16.1, 12.3, 12.6 | 410, 417, 379 |
| `5257311` | 85, 84, 82 | 143, 149, 145 | 14.9, 14.2, 17.5 | 154, 190, 164 | 15.3, 18.8, 17.7 | 421, 405, 422 |
| `1c2202f` | 81, 86, 80 | 127, 136, 124 | 11.8, 15.1, 11.5 | 138, 169, 121 | 11.6, 14.4, 11.1 | 372, 394, 380 |

In every run without repeats, one narrative's answer lacked a planted member at `1c2202f`, and none did at `5257311`.
The host was busiest during the second run of `1c2202f`. One aggregator, measured right after it, answered 720 queries/s of 800
(683 refusals) and 618 of 1,200 (11,143 refusals).

`benchmarks.interfaces` at its larger size, one run each, at the same time on separate sets of 8 CPUs:

| | `5257311` | `1c2202f` |
|---|---|---|
| `ask`; `fetch`, median ms | 579; 562 | 352; 311 |
| A retraction through the SDK, median ms | 7 | 14 |
| `silo import` on 1 and 4 CPUs, documents/s | 14,600; 36,800 | 15,300; 43,100 |
| `AsyncSiloAdmin` on 1 and 4 CPUs, documents/s | 11,500; 33,900 | 12,400; 38,700 |
| An idle silo after the import; 2M retractions; a restart, MB | 102; 138; 115 | 114; 102; 78 |

## The third comparison, on idle machines

These runs used idle virtual machines with 32 Zen 3 CPUs, so their rates do not compare directly with the Zen 5 rates above.
`71a241e` alternated with the peers on the same 10 CPUs. `3c60ee7` ran later on another such machine, and its ratios use the peers' medians.

| System | Closed loop, queries/s | Busy CPUs in it | Sustained | Times OpenSearch | Times Sphinx | CPU ms a query, with the client |
|---|---|---|---|---|---|---|
| OpenSearch | 556, 597, 506 | 9.9 | 500, 478, 455 | | | 19, 20, 21 |
| Sphinx | 202, 172, 183 | 9.8 | 182, 155, 165 | | | 52, 61, 60 |
| `507e35f`, from above | 914, 993, 982 | 7 | 823, 795, 884 | 2.1, 2.0, 2.4 | 6.3, 6.1, 6.7 | 9.8, 10.4, 9.2 |
| `71a241e` | 1,153, 949, 1,027 | 6.6, 4.3, 5.9 | 922, 854, 924 | 1.8, 1.8, 2.0 | 5.1, 5.5, 5.6 | 6.9, 5.2, 5.6 |
| `3c60ee7` | 1,158, 1,384, 1,284 | 8.6, 8.3, 8.5 | 1,042, 969, 1,156 | 2.2, 2.0, 2.4 | 6.3, 5.9, 7.0 | 7.7, 6.5, 6.9 |

A query became about a third cheaper, but the ratios did not rise, because the peers are faster on an idle machine and fedanswer leaves CPUs idle.
`71a241e` refused 2,407 of 20,760 queries at 1,038 queries/s with 4.4 CPUs idle. The guess is that one aggregator took most of its traffic,
which was not measured. `3c60ee7` spreads queries after a surge, and its three aggregators each used 56% to 61% of a CPU.
It is faster, but costs more at 400 queries/s after the closed loop: 15.7, 12.2 and 13.6 CPU ms a query, against 11.3, 7.0 and 8.5.
The two commits did not alternate, so the machines may explain part of both differences.

The disk is the next suspect. In the closed loop it took 12,000 writes and 121 to 143 MB a second, and was 59% to 72% busy. One run with
`TMPDIR` on tmpfs reached 1,700 queries/s at 4.8 CPU ms a query, against 1,158 to 1,384 at 5.9 to 7.3. That run is not durable and
counts for no target. Which files cause the writes was not measured.

`benchmarks.cluster_load` on 32 CPUs, with the commits alternating:

| | `5257311` | `c51ba51` |
|---|---|---|
| Skewed p50, ms | 82, 83, 85 | 77, 78, 78 |
| Skewed p99 | 148, 125, 149 | 119, 121, 123 |
| CPU ms a query | 15.5, 11.9, 13.6 | 13.1, 13.6, 13.1 |
| p99 without repeats | 146, 172, 142 | 124, 125, 121 |
| CPU ms a query | 12.6, 14.7, 13.6 | 12.9, 13.2, 12.7 |
| p99 with faults | 419, 400, 445 | 357, 363, 350 |
| One aggregator, answers a second of 800 offered | 567, 563, 551 | 720, 673, 594 |
| Of 1,200 offered | 563, 506, 613 | 701, 636, 705 |

No answer was wrong. The host was busy during the third run of `c51ba51`. Latency fell and one aggregator gained about 20%, but the CPU time at
400 queries/s stayed within the old range. An idle machine did not bring one aggregator to 800 queries/s: it uses 97% of a CPU.
Its profile at 1,200 offered (py-spy, 1,048 samples, including callees) is flat:

| Function | Share |
|---|---|
| `compose_findings`, of which `score_batch` | 28%, 22% |
| `send_batch` | 19% |
| `data_received` | 17% |
| `_send_answer`; `_handle_request`; `save_records` | 8%; 8%; 7% |

One run of `benchmarks.interfaces` at `3c60ee7` retracted 2M IDs in 36 s, against 25 s at `1c2202f` on another machine. The cause is unknown.

## Batches that wait to fill

A closed loop kept batches at about 40 queries, because an aggregator sent a partial one as soon as the last had its quorum. By a fit over batch sizes of 6 and 33, a batch cost
120 silos about 70 CPU ms before its first query.

A partial batch now waits up to 0.25 s, under three conditions:

- Six batches in a row were delayed on their way to a quorum. Each further delayed one extends that state by 2.5 s. The slowest third of the silos cannot cause it.
- The aggregator's recent rate fills a batch within that time: 256 cost units a second.
- No queued query is within 1 s of its deadline.

The peers' workload, with 120 silos of 4,000 documents on 7 CPUs of a busy machine. Each answer was checked for all silos and ten excerpts, but not for their text.

| Three alternating runs of 5 s | Before | After |
|---|---|---|
| Closed loop of 1,024 callers, queries/s | 1,062; 1,036; 1,103 | 1,265; 1,213; 1,512 |
| Queries a batch, with the warm-up | 41.2; 40.4; 40.5 | 52.7; 51.1; 46 |
| Silos' CPU ms a query | 3.77; 3.92; 3.6 | 2.91; 3.16; 2.53 |
| Aggregators' CPU ms a query | 0.98; 0.97; 1.03 | 0.82; 0.92; 0.75 |
| Open loop at 280 queries/s: p50, ms | 159.3; 83.3; 68.3 | 77.9; 82.8; 50.2 |
| p99 | 635.5; 246.8; 203.9 | 257.7; 233.8; 99 |

The rule cannot apply at that open-loop rate, so those rows differ by noise. A first version started after three delayed batches, and at three quarters of the rate. In one pair of runs with
10,000 documents it gave 1,356 queries/s against 934. It was tightened by reasoning, not by measurement: the main job could reach that rate while one of three replicas restarts.

A longer turn for all clients was not built, because it needs their agreement. Batches of 128 would save about 0.5 ms a query by the same fit, and were not run.
