# Performance of 0.1.0

These figures and commands are of the release and its preceding commits, on short documents. [Performance](../docs/performance.md) has the current ones.

Figures are from otherwise idle virtual machines with 32 AMD EPYC (Zen 3) CPUs, one virtual disk and
Python 3.11, unless a section says otherwise. Their hosts have other tenants. Enclaves are simulated. Encryption,
padding, durable logs, daily limits and retraction checks are on, and every answer is checked. Load is
open-loop, and latency counts from the scheduled send time. Lists give every run, in order, and each section names its commit.

| Target | Result | |
|---|---|---|
| 680M documents on 120 machines, 400 queries/s: p99 at most 300 ms, and 500 with faults | 147 and 354 ms | Met |
| 2,000 queries/s over 120 silos of 2M documents | p99 423 ms | Met |
| 3x OpenSearch's sustained rate on 10 CPUs | 1.8x, 1.8x, 2.0x side by side; 2.2x, 2.0x, 2.4x at a later commit, on another machine | **Missed** |
| 7x Sphinx's | 5.1x, 5.5x, 5.6x side by side; 6.3x, 5.9x, 7.0x likewise | **Missed** |
| At most 10 CPU ms a query for the whole system | 5.2 to 7.7 at the sustained rate, with the client | Met; up to **15.7** at 400 queries/s |
| 120 silos, 400 queries/s: p99 at most 250 ms | 56 to 139 ms | Met |
| The same with a silo pausing and a replica restarting: 500 ms | 303 to 315 ms | Met |
| A retraction's p99 at 400 queries/s: 100 ms | 26 to 39 ms in eight of nine phases | Met; **123 ms** in the ninth, and up to 390 when half the silos retract at once |
| One aggregator process: 800 queries/s | 781, 714, 732 | **Missed** |
| 20M documents, 400 queries/s: 4 cores, 24 GiB, p99 100 ms | 1.6 cores, 16.5 GiB, 45 to 49 ms | Met |
| Import: 10,000 documents/s a core, from a cold start | 12,700 to 15,300 on one core, 8,600 to 10,600 on each of four | **Missed** by the SDK on four cores, and for small imports |
| A new document is searchable within 2 s | 70 ms at worst | Met |
| An empty store catches up at 100 MB/s | 146 to 268 MB/s | Met |
| An idle small silo: 120 MB of private memory | 69 MB | Met; **121 MB** after importing 300,000 documents |

## Beside OpenSearch and Sphinx

```sh
pip install orjson aiomysql    # the harness imports them
taskset -c 0-9 python -m benchmarks.peers HARNESS_DIRECTORY DATA_DIRECTORY fedanswer 120 --concurrency 512 --warmup-s 8
taskset -c 0-9 python HARNESS_DIRECTORY/run_benchmark.py DATA_DIRECTORY opensearch-single 120 --warmup-s 50
taskset -c 0-9 python HARNESS_DIRECTORY/run_benchmark.py DATA_DIRECTORY sphinx 120
```

120 silos hold 10,000 documents each, and no four-term query repeats. The first three rows ran alternately on the same 10 CPUs,
which also ran the load generator. The last row ran on another machine of the same type, and its ratios use the peers' medians.
A rate is sustained if, for 20 s, every reply is complete and p99 is under 3 s. The harness tries 90%, 80%, then 70% of the
closed-loop rate. CPU time includes the load generator.

| System | Closed loop, queries/s | Sustained | CPU ms a query | p99 at that rate, ms | p99 with a silo paused for 2 s, ms |
|---|---|---|---|---|---|
| OpenSearch 3.5, one JVM | 556, 597, 506 | 500, 478, 455 | 19, 20, 21 | 37, 199, 54 | Has no silo processes |
| Sphinx 2.2, distributed | 202, 172, 183 | 182, 155, 165 | 52, 61, 60 | 750, 250, 962 | Failed twice; 514 at 110 queries/s |
| fedanswer `71a241e`, 3 replicas | 1,153, 949, 1,027 | 922, 854, 924 | 6.9, 5.2, 5.6 | 1,011, 260, 1,028 | 352, 375, 369 at 400 queries/s |
| fedanswer `3c60ee7` | 1,158, 1,384, 1,284 | 1,042, 969, 1,156 | 7.7, 6.5, 6.9 | 542, 345, 845 | 368, 348, 383 |

Sphinx's two failures began in the preceding pause phase, which has no silo timeout. The rest of this section is of `3c60ee7`.
Its second run refused 2% of the queries at 1,246 and at 1,107 queries/s. At 400 queries/s batches are smaller, and
fedanswer uses 15.7, 12.2 and 13.6 CPU ms a query, at a p99 of 118, 107 and 166 ms.

An answer counts only if it passes the peers' own check: ten whole documents that each hold a term.
Answers averaged 10.0 excerpts. They still differ from the peers' replies:

- Each silo releases its best 3 passages, not 10, and the aggregator rescores them. In samples of 30 answers,
  98.3%, 98.7% and 99.3% of the quoted documents were in the top 10 of exhaustive BM25 over all silos.
- These 699-byte documents fit an excerpt of 704 bytes. A longer one would be quoted in part.
- With `wait_for_all`, the 2 s pause raises p99 to 2.2 to 2.4 s, and no query is refused.

The roofline, estimated on Zen 5, is about 2.5 CPU ms a query, or 4,000 queries/s: 1.6 ms for 120 searches, 0.6 ms of public-key
operations, and 0.3 ms to encrypt and copy 290 KB of padded replies. **The product uses 2.6 to 3.1 times that**, and three times
OpenSearch's rate would be about 1,430 queries/s.

| Part | CPU ms a query | Profile |
|---|---|---|
| 120 silos | 4.8, 4.1, 4.2 | At `cae3c2a`: interpreter 42%, kernel 22%, search 19%. Most is a fixed cost of each batch. |
| Aggregators, stores and coordinators | 2.2, 1.9, 2.0 | An aggregator at `c51ba51`: completing answers 38%, sending batches 23%, receiving frames 16%, handling requests 11% |
| Client | 0.7, 0.6, 0.7 | |

The closed loop keeps 8.3 to 8.6 CPUs busy, with each aggregator at about 60% of one. All silos and stores share one disk, which
takes 12,000 writes and 120 to 140 MB a second. One diagnostic run on tmpfs, which is not durable, reached 1,700 queries/s in
the closed loop. [The journal](throughput.md) has each change's gain and what is left.

## Fraud questions at 400 queries/s

```sh
python -m benchmarks.cluster_load --duration-s 15 --phases skewed unique faults
python -m benchmarks.planning
```

120 silos of 10,000 documents on 32 CPUs, with 50,000 retractions a day at each, at `a99183e`.
`faults` restarts each replica in turn while a silo pauses for 2 s. CPU time excludes the client.

| Phase | p50, ms | p99, ms | CPU ms a query | A retraction's p99, ms |
|---|---|---|---|---|
| Skewed | 36, 38, 39 | 56, 58, 65 | 26, 27, 29 | 26, 30, 39 |
| No repeated question | 37, 38, 41 | 60, 57, 139 | 25, 26, 29 | 27, 31, 123 |
| Faults | 39, 41, 43 | 303, 314, 315 | | 26, 30, 35 |

No query was refused, no answer was wrong, no healthy silo was missed, and the worst 10 s window had a p99 of 331 ms.
With this many CPUs the cluster [spreads its load](load-distribution.md), which halves the latency and takes 2.3 times the CPU time.
At `c51ba51`, when half the silos retracted at once, the slowest retraction took 270 to 390 ms.

At `1c2202f` on Zen 5, planning takes 13 to 194 µs for ordinary questions, and 124 ms for the costliest one tried.

## One aggregator

```sh
python -m benchmarks.cluster_load --duration-s 15 --replica-count 1 --rate 800
```

With the same silos, questions and commit, it answered **781, 714 and 732** queries/s, and refused 0, 685 and 512 of about 12,000 as `overloaded`.
No answer was wrong. The aggregator is one thread. At `c51ba51` it used 97% of a CPU, or 1.3 to 1.6 ms an answer; the target allows 1.2.
Composing answers takes 28% of its time, sending batches 19%, receiving frames 17%, sending answers 8%, handling requests 8% and
saving 7%. Encryption, decryption and signing, which these include, take about 21%, so the aggregator is about five times above that floor.

## Commands and the SDK

```sh
taskset -c 0-7 python -m benchmarks.interfaces --seed 7
```

One run of 259 s at `3c60ee7` on 8 CPUs. Two others were stopped at a 270 s timeout, and gave no figures.
Pairs are the median and the maximum of 5 commands or 50 calls.

| | Small | Ten times larger |
|---|---|---|
| Silos of 1,000 documents | 12 | 120 |
| `cluster up`, reopening, `down`, s | 8.5, 6.9, 0.8 | 16.8, 11.7, 1.9 |
| `ask`; `fetch`, ms | 304/410; 295/299 | 361/456; 332/340 |
| `silo retract`; `silo usage`, ms | 279/308; 272/278 | 272/331; 259/294 |
| `cluster status`, ms | 374/468 | 607/631 |
| SDK ask; fetch; retraction, ms | 9/19; 2/6; 13/19 | 17/27; 2/3; 13/15 |
| Importing one document until an answer cites it, ms | 28/68 | 36/70 |
| Imported documents | 30,000 | 300,000 |
| `silo import` on 1 and 4 CPUs, documents/s | 9,300; 15,500 | 15,300; 42,400 |
| `AsyncSiloAdmin` on 1 and 4 CPUs, documents/s | 9,200; 15,000 | 12,700; 34,200 |
| Retracted IDs | 200,000 | 2,000,000 |
| Retracting them; restarting the silo, s | 2.0; 1.9 | 36.0; 7.6 |
| Idle silo and its children after the import; the retraction; the restart, MB | 89; 87; 75 | 121; 106; 76 |

A command spends most of its time importing Python modules. An import's CPUs also run its client. The two sizes imply
a fixed cost of 1 to 1.5 s, mostly to start the command and the workers, and then 10,000 to 16,500 documents/s a core.

## One large silo, and the store

[Retrieval](../docs/retrieval.md) and [the store](../docs/store.md) give the commands. The 20M-document silo ran at `1c2202f` on 4 Zen 5 CPUs,
with three seeds, while other benchmarks used 16 other CPUs and the same disk.

| Measurement | Result |
|---|---|
| Importing 20M documents with 20 workers on 24 CPUs, one run | 83,700 documents/s; 11,500 per CPU second; 17.3 GB |
| CPU ms a query | 2.5, 2.7, 2.4 |
| p99 at 400 queries/s with imports and retractions | 49, 45, 48 ms, on 1.6 cores and 16.5 GiB; none wrong or truncated |
| The costliest plans that the limits allow | 118 to 216 ms; 64 frequent phrases are `truncated` |

These ran on a shared machine before `5257311`, and were not repeated:

| Measurement | Result |
|---|---|
| tantivy's CPU ms a query at 20M documents | 83, 84, 69, against numba's 2.8, 2.3, 1.9 |
| An empty store's catch-up of 2.6 GB, nine runs | 146 to 268 MB/s; the disk writes 312 to 910 |
| A store's restart with 1,000 or 100,000 answers | 0.3 to 0.6 s and 45 MB in both cases |

## Faults on one machine

```sh
sudo taskset -c 12-31 python -m benchmarks.faults --document-count 1000 --rate 800 [--spread-load] [SCENARIO]...
sudo taskset -c 12-31 python -m benchmarks.faults --document-count 1000 --rate 400 --replica-count 5 lose_store_disks
```

120 silos of 1,000 documents and 3 replicas on 20 of the 32 CPUs. 800 queries/s was the highest rate at which the first build's p99 with no
fault stayed under 250 ms; in the runs below that p99 was 284 and 551 ms, mostly from the step at the start. Pairs are one run at `c51ba51` and one at `98f763f`,
or at `3c60ee7` for the quorum, full disks and `--spread-load`. The other 12 CPUs were 30% and 5% busy, and mean steal time was under 0.3%.
None of these runs gave a wrong answer or violated P1-P5. [The journal](fault-campaign.md#at-800-queriess) has the stopped runs, among them one that
spread its load on a busy machine and **failed five of nine scenarios**, one of them through a fault of the checker.

| Fault | Result |
|---|---|
| One silo pauses repeatedly; six are slow or dead | p99 498, 439 ms; **696, 541 ms, above 500**. Every healthy silo contributed. With `--spread-load`: 399; 391 ms |
| Exactly a quorum; one fewer | Answered within 424, 372 ms; refused within 2.8, 2.7 s. **76 of 4,792 refusals named another cause** in the first run, none in the second |
| A replica is killed; paused; cut off; a coordinator is killed; two of 5 replicas are cut off | All answered, within 0.5, 0.8; 1.3, 0.9; 1.1, 1.1; 0.3, 0.3; 1.5, 2.3 s |
| A replica restarts, with quotes of 250 ms | Serves all silos after 2.0 to 2.4 s. p99 goes from 284 to **462 ms (+63%)**, and from 551 to 250; it is **553, 591 ms** if a silo pauses too. With `--spread-load`: from 96 to 95; 368 ms |
| Minorities are wiped, rolled back and cloned; then all nodes are killed | Every ID fetched the same bytes. Answered within 0.8, 1.0 s; refused within 2.9 s. The same with 5 replicas at 400 queries/s; **at 800 that run filled the disk and did not finish** |
| Retractions race questions and a rollback | No stale citation. Acknowledgment p99 40, 43 ms; 50,000 in 0.6, 0.8 s |
| Investigators pass a limit of 9,000 during failovers | 8,427, 8,355 passages received; all others answered. Midnight and clock faults are not part of this run |
| Three times the sustained rate (753, 538 queries/s on 6 CPUs); a minority of disks, then all, are full | 738, 753 answers/s, refusals after a median of 0.4 s and at most 2.7 s, memory up by 2%, 4%. Answered within 0.6, 0.3 s; refused within 3.0 s; no restart is needed |
| A coordinator replays, reorders, drops and alters; a silo crash-loops | No double charge; other members' p99 385, 333 ms. With a second coordinator all are answered within 1.0 s; without one, 0.3%, 0.4% fail. Forged policies and malformed replies are [tested](../docs/testing.md) without load |
| An observer of responses | One size. A match is slower than a non-match with probability 0.51, 0.51 under load, but **0.44, 0.42 at 15 queries/s**, where its median is 2 ms lower |

With more than 4 silos a CPU, a local cluster fills one aggregator before the next, which saves CPU time and causes the p99 misses. `--spread-load` routes as separate machines do.

On all 32 CPUs, where a cluster spreads by default, seven scenarios ran once at `d3b4f9c` and 800 queries/s. The silo pause (p99 454 and 466 ms), `wait_for_all`,
quorum, replica fault, disk loss and retraction scenarios passed. With restarts, **p99 rose from 98 to 311 ms, and to 742 ms with a pause too**.
The host was at its busiest during that run. With 12 silos on 3 to 6 CPUs, **a bulk retraction lowered completeness to between 99.4% and 99.8%**.

## Separate machines

120 silos on their own machines hold 680M generated documents: 70 have 2-4M on 3 cores, 34 have 5-8M on 4 cores,
and 16 have 11-20M on 8 cores, four of them 20M. There are 5 replicas of 5 cores, 2 coordinators, 40 ms round trips to the
silos, 3,000 skewed investigators, and 50,000 retractions a day per member. The machines are virtual and share hosts,
their speeds differ by 2x, and their network is tunnelled. Each row is one run, and none had a wrong answer.

| At 400 queries/s, `9be4660` | Duration, s | p50 / p99, ms | p99 target | Worst 10 s window, ms | Healthy / all silos contributing | Refused |
|---|---|---|---|---|---|---|
| No fault | 300 | 101 / 147 | 300 | 229 | 100% / 100% | 0 of 119,685 |
| A silo pauses 2 s of every 8, and each replica is killed and restarted | 300 | 105 / 354 | 500 | 368 | 100% / 99.78% | 0 of 120,503 |
| No repeated question and no retraction; one silo's host was overloaded | 30 | 105 / **358** | 300 | 360 | 99.70% of all | 0 of 12,055 |
| Skewed at 1,000 queries/s; the same silo was slow | 20 | 111 / 360 | | 372 | 99.81% of all | 0 of 20,188 |
| No fault and no retraction, `a99183e` on other machines | 60 | 116 / 212 | 300 | 244 | 100% / 100% | 0 of 24,036 |

A retraction's p99 was 77 and 81 ms in the first two runs. Every planted member was found, and identifier answers named no other.
At `a99183e`, 99% of the members named for a pattern were planted ones, and 89% for a narrative; at `9be4660` the latter was 51%.

Two further runs of 300 s at 400 queries/s had these faults in turn. Pairs are `9be4660` and `a99183e`.

| Fault | Slowest answer, ms | Refused |
|---|---|---|
| Two replicas are cut off from the silos and the other stores for 15 s | 798, 951 | 0, 0 |
| One replica's outbound packets are lost for 15 s | 946, 1,068 | 0, 0 |
| 2% packet loss; then a store's disk has 20 IOPS | 415, 587 | 0, 0 |
| Clocks move by +90 s on a replica, and by -30 s and -1 day on two silos. The last silo is listed as missed. | 474, 432 | 0, 0 |
| Power loss on all replicas and 70 silos at once | 1,863, 1,666 | All queries for 12 s, each within 2.9 s |
| A replica is destroyed | 703, 712 | 0, 0 |
| Its empty replacement joins. It copied 4.8 GB in 42 s, and 2.8 GB in 29 s. | 836 | **43** within 0.12 s |

The cause of those 43 refusals [is fixed](separate-machines.md#an-empty-store-silenced-its-peers). In the second run the replacement
started after the questions had ended, while saved answers were being fetched, so **the fix is unconfirmed under query load at this size**.

The checker found no violation in the four runs of 300 s and the one of 60 s: P2 in 384,677 fetches, P3 in 495,218 answers, P4 in 70,373 retracted
documents that an answer had cited, and P5. The measured clock error was at most 38 ms, and left no case undecided. A scan of both coordinators' memory and logs
found no canary. The other checks of P1, and P6, [run](../docs/testing.md) on one machine only.

| Ceiling | Result | Bottleneck |
|---|---|---|
| 120 silos of 2M documents on 4 cores, 13 replicas, `92cdc05`, 2,000 queries/s for 20 s | p99 423 ms, 99.98% of silos | The slowest silo's machine |
| The same at 3,000 and 4,000 | p99 927 ms; 3,670 answers/s with 566 refusals | The replicas' inbound links |
| 1,000 silos of 500 documents on 25 machines, 9 replicas, `3835f1c`, 400 queries/s | p99 691 ms, 99.996% of silos; at most 711 answers/s | 2.6 MB of padded replies a query |

[The journal](separate-machines.md) has every step, and the designs that would raise both ceilings.
