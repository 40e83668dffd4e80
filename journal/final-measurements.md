# Single runs of 0.5.0 on an idle machine

Each group of runs had a fresh virtual machine with 32 AMD EPYC cores. *Steal* is the time for which its CPUs waited for the host, over a whole run with its set-up.
[Performance](../docs/performance.md) has the commands. Its figures marked † are from this entry, or from [the earlier page](third-release-performance.md): the searches are those of
[silo-batches](silo-batches.md), and the snapshots and takeovers precede `93992d5e`.

## The main job

120 silos with 599,993 documents, 400 queries/s for 35 s, with faults and cold clients. The rows are in the order of running. No run had a refusal, a wrong answer, an unlisted holder or a violation.
The first run of each version includes the import in its steal.

| Commit | Steal, s | p50; p99, ms | Retraction's; import's p99, ms | CPU ms a query: silos; replicas; coordinators; clients | p99 of each 5 s, ms |
|---|---|---|---|---|---|
| `173d67e` | 36 | 71; 858 | 261; 412 | 30.6; 5.1; 0.73; 5.1 | 1,309 131 370 152 105 127 447 |
| `3773e1f5` | 7 | 59; 253 | 58; 84 | 22.8; 6.5; 0.59; 4.2 | 371 96 181 101 178 124 293 |
| `173d67e` | 2 | 57; 292 | 152; 175 | 28.1; 4.7; 0.64; 4.1 | 562 112 116 91 90 131 135 |
| `3773e1f5` | 8 | 70; 275 | 91; 137 | 23.7; 6.9; 0.63; 4.0 | 201 132 252 113 299 130 330 |
| `173d67e` | 6 | 62; 582 | 109; 100 | 30.2; 5.3; 0.69; 4.3 | 851 105 171 132 102 127 118 |
| `3773e1f5` | 1 | 64; 308 | 71; 99 | 23.3; 6.8; 0.61; 3.9 | 239 102 210 100 184 140 399 |
| `6bd383d8`, another machine | 28 | 80; 191 | 123; 163 | 25.2; 7.1; 0.62; 4.2 | 308 147 170 159 155 129 214 |
| `173d67e`, a third machine | 16 | 69; 747 | 389; 394 | 29.2; 4.7; 0.68; 4.7 | 1,128 116 178 137 164 138 139 |
| `d7db86ed` | 69 | 121; 249 | 109; 166 | 25.2; 7.2; 0.66; 4.5 | 338 151 231 211 282 203 234 |
| `173d67e` | 12 | 72; 1,094 | 246; 169 | 31.1; 5.4; 0.71; 4.7 | 1,480 199 244 149 128 136 177 |
| `d7db86ed` | 2 | 71; 186 | 69; 95 | 25.0; 7.0; 0.62; 4.0 | 235 112 167 116 139 146 216 |
| `173d67e` | 1 | 57; 444 | 174; 220 | 28.3; 4.9; 0.64; 4.3 | 654 126 93 128 85 125 109 |
| `d7db86ed` | 1 | 62; 174 | 71; 104 | 23.8; 6.7; 0.60; 3.8 | 257 138 165 116 128 101 231 |

From the seventh row on, the clients' cached policies were deleted before each run.

At `3773e1f5`, the third, fifth and seventh windows were slow. The first guess was the replicas' restarts. But those are also the windows in which the paused silo resumes, and its
second answers saturated the two remaining aggregators. `7e81f7fd` spreads them over ticks. The first and the last window still miss 150 ms.

Roots send about 2,100 batches where 0.4.0 sent about 900. That saves 8 ms in the queue at the median, and loses 9 ms until the quorum. It probably also explains the replicas' CPU time.
The silos' ratio was 0.77 in the first group and 0.86 in the last; the difference was not traced.

| Three runs each | `173d67e` | `d7db86ed` |
|---|---|---|
| A client's CPU ms for a short question, over 3 s | 1.68, 1.62, 1.60 | 1.91, 1.65, 1.35 |
| For reading its matches | 0.094, 0.086, 0.104 | 0.155, 0.147, 0.103 |
| For a typed lookup | 1.02, 1.08, 0.97 | 0.82, 0.70, 0.63 |
| Documents indexed a second, of 12,000, both at once on separate cores | 1,379, 1,353, 1,345 | 1,506, 1,502, 1,495 |

One screening at `d7db86ed` took 29.3 s, with no rejected cell and no missing hit. An earlier one at `6bd383d8` gave no figures, because `fedanswer screen` exited with 1 and its message was not kept.
A rejected cell of that run's random list would explain it, but another list had none. The benchmark now counts such cells.

## Fault scenarios

`python -m benchmarks.faults` with its defaults: 120 silos of 10,000 short documents. A scenario was repeated only after a fix. No run violated P1 to P5.

| Scenario | Commit | Result |
|---|---|---|
| `wait_for_paused_silo` | `e821cc15` | Passed: no refusal, and 2,937 ms at most |
| `race_retractions` | `e821cc15` | Passed: retractions' p99 39 ms; 50,000 in 3.2 s, with 99.95% of the silos |
| `overload_service` | `e821cc15` | Passed: sustained 1,054 a second and answered 983 (limit 949); slowest call 2,852 ms |
| `overload_with_costly_questions` | `e821cc15` | Passed: 739 and 825; 2,532 ms |
| `partition_two_replicas` | `fee186de` | Passed: 829 ms at most. An attempt at `e821cc15` lacked `nft`. |
| `pause_silo` | `fee186de` | Passed: p99 240 and 242 ms |
| `lose_quorum` | `fee186de` | Passed: refusals within 2,619 ms |
| `lose_store_disks` | `fee186de` | Passed |
| `exceed_limits` | `fee186de` | Passed: 4,290 of 4,500 passages |
| `fill_disks` | `fee186de` | Passed |
| `corrupt_messages` | `fee186de` | Passed |
| `observe_responses` | `fee186de` | Passed: one size; the timing's AUC was 0.517 when idle, and 0.499 under load |
| `fail_replicas` | `fee186de` | **Failed:** during partitions, answers had 99.84% of the silos (limit 99.9%) |
| | `d7db86ed`, after `e39ea323` | Passed: 100% in every phase |
| `restart_replicas` | `e821cc15` | **Failed:** p99 501.5 ms with a paused silo (limit 500) |
| | `6bd383d8`, after `7e81f7fd` | **Failed:** that p99 was 212 ms, but restarts alone raised p99 from 99 to 129 ms (limit 119), and one narrative's answer omitted a holder |
| | `d7db86ed`, after `2a9fcef7`, `963e3518`, `63223528` and the refit `0e71c031` | Passed: 104 to 115 ms (limit 125), 230 with the paused silo, and no wrong answer |

The omitted holder was not traced, because that history was not kept, and the last run does not show that it was fixed. `8e0f4756`, which follows `d7db86ed`, removes such omissions in emulation.
Neither is it known that a fix, and not noise, brought the restarts' p99 within its limit.

## The national load

One run each at `d7db86ed`. The earlier figures are of [`b7322318` and `9a35f3de`](idle-machine-runs.md#the-national-load-with-separate-roots-and-leaves), on other machines.

| | 400 real silos on one disk | Earlier | 2,700 replayed, 24 aggregators | Earlier, 15 aggregators |
|---|---|---|---|---|
| First answer's p50, ms | 1,008 | 151 | 1,987 | 1,618 |
| Refused | 1,938 of 61,191 | 0.2% | 2,723 of 39,868 | 8.9% |
| Right and complete within 3 s | 60% | 96% | 62% | 61% |
| Idle; I/O wait; steal | 7%; 14%; 1.7% | 17%; 12%; 0.1% | 5%; 0%; 0.5% | 21 to 28% idle |
| Busy cores | Silos 17.9, aggregators 2.6 | 15.8; 2.5 | Aggregators 15.4, clients 11.0, replay 5.8 | |

| 400 silos, the 10 s after | Root's pause; death | Leaf's pause; death | Widely held account | Provider's outage |
|---|---|---|---|---|
| p99 of answered calls, ms | 11,500; 5,252 | 751; 2,320 | 5,622 | 6,504 |
| Refused | 211; 170 | 0; 2 | 106 | 428 |

**The run with 400 silos is much worse than the earlier one.** Between bursts, p50 was about 170 ms at 78 to 88 s, but over 1,200 ms at 100 to 110 s, before the provider's outage.
One topic's answer had an irrelevant excerpt, which was not examined. In the replay, more leaves did not help: the busiest aggregator used 0.78 cores, but the busiest client process a whole one, and the machine was full.

Three more runs with 400 silos followed on another 32-core machine, in this order, to tell a regression from a slower host. A package installation ran beside the first two.

| Commit | p50; p99, ms | Refused, of about 61,000 | Complete within 3 s | Silos' and aggregators' CPU ms a query | Retraction's p99, ms |
|---|---|---|---|---|---|
| `3434e89b` | 129; 3,270 | 302 | 93.8% | 31.7; 5.0 | 188 |
| `93992d5e`, before the leaves' new timing | 99; 1,375 | 16 | 97.6% | 28.9; 4.0 | 274 |
| `3434e89b` | 105; 1,212 | 3 | 98.9% | 29.1; 4.1 | 1,319 |

The release's two runs lie on both sides of the older commit's, and unchanged processes also cost 15% more in the worse one. So they show no regression, and do not exclude a small one: with three roots on a nearly full machine, the host's speed decides.

## OpenSearch

One comparison at `6bd383d8` was invalid: no answer had ten excerpts. The corpus had 70 words without punctuation, which the `run_on` rule never quotes. The corpus now has a comma, but the comparison was not repeated.

| On 10 cores, three rounds | OpenSearch 3.5 | fedanswer, without excerpts |
|---|---|---|
| Highest closed-loop rate, queries/s | 569, 562, 504 | 1,575, 1,411, 1,221 |
| p99 at 400 queries/s, ms | 26, 25, 25 | 159, 207, 215 |

Even without excerpts, the ratio was 2.4 to 2.8, against 0.3.0's 3.6 and a target of 5. The throttled machines, the silo of 20M documents and the searches of 3.4M were not repeated, for lack of time.

## Fault scenarios on busy CPUs

Three [fault scenarios](../docs/testing.md#benchmarks-on-one-machine) pass with 120 silos on 32 idle CPUs, but missed a limit with 20 silos on four busy ones:

| Scenario | Result |
|---|---|
| `wait_for_paused_silo` | 42 of 13,598 calls were refused |
| `race_retractions` | Answers had 99.7% of the healthy silos, not 99.9% |
| `overload_service` | 469 answers a second, not 484 |


## The first fixes of 0.6.0

`benchmarks.main_job.run --faults --cold-clients --warmup-s 0 --duration-s 35`, with 120 silos of 5,000 complaints at 400 queries/s, and `benchmarks.import_rate` with 10,000. Three alternating runs on an idle machine with 32 cores.
No run refused a question or answered wrongly. The host's contention was highest in each side's slowest run.

| | 0.5.0 | `398f86ca` |
|---|---|---|
| First answer's p50, ms | 74, 64, 62 | 81, 66, 85 |
| First answer's p99, ms | 339, 278, 295 | 213, 185, 223 |
| Silos' CPU for each query, ms | 23.1, 23.5, 23.4 | 25.7, 24.8, 27.4 |
| Documents indexed in a CPU second | 1,454, 1,537, 1,635 | 1,372, 1,457, 1,465 |

Side by side, [the silos of both releases cost the same](silo-national-cost.md#the-cost-against-050).

## After the work on the fan-out

The same load, with each side's clusters imported once. Three alternating runs on 32 cores of a contended host: in each run of about 60 s, the machine's CPUs waited 71 to 115 s in all for the host's.
No run refused a question or answered wrongly, and every holder was listed.

| | 0.4.0 | `0da3841f` |
|---|---|---|
| First answer's p50, ms | 94, 85, 103 | 137, 129, 124 |
| First answer's p99, ms | 1,153, 689, 1,224 | 328, 256, 281 |
| Retraction's p99, ms | 666, 347, 358 | 204, 137, 116 |
| Single import's p99, ms | 768, 378, 561 | 249, 235, 153 |
| CPU ms a query: silos | 30.3, 30.7, 30.2 | 24.2, 24.5, 24.6 |
| Replicas | 5.0, 5.3, 5.3 | 6.9, 7.1, 7.1 |
| Coordinators | 0.72, 0.67, 0.71 | 0.68, 0.66, 0.65 |

**120 members have not got their median back.** It is 1.38 times that of 0.4.0 here, and was about equal on a quieter host before 0.6.0's fixes. Whether the host or the fixes make that difference was not measured.
The likely cost is [each root's batch in each tick](ticks.md#not-built), where 0.4.0 had one, and the second hop.

The same job on a quiet host, `8cd5df74` against `bd6bd176`, in three alternating runs each. None had a refusal or a wrong answer, and the replicas took about 6.6 CPU ms a query in both.

| Commit | p50, ms | p99, ms | Silos' CPU ms a query |
|---|---|---|---|
| `8cd5df74` | 62, 60, 57 | 170, 154, 129 | 23.8, 23.8, 23.6 |
| `bd6bd176` | 60, 60, 57 | 205, 165, 142 | 23.5, 24.2, 23.4 |
