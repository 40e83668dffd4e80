# The figures of release 0.2.0

These figures and commands are of `5182248` and its preceding commits. Their load was [too easy](workload.md): the release fails the later one.
[Performance](../docs/performance.md) has the current figures.

Figures are from virtual machines with 32 AMD EPYC CPUs and one disk, whose hosts have other tenants. Enclaves are simulated.
Encryption, padding, disclosure rules, durable logs, limits and retraction checks are on, and every answer is checked.
Load is open-loop, and latency counts from the scheduled send time. A range spans the best and the worst run. Bold figures miss their target.

## Fraud questions on one machine

```sh
python -m benchmarks.cluster_load --document-count 1500 --text-file COMPLAINTS.csv.gz --warmup-s 4 \
    --phases unique:5:7 unique:20:7 faults:5:19
```

120 silos and 3 replicas answer 400 queries/s. Silos differ tenfold in size, and average 1,500 documents of 1.7 KB that include
sentences of CFPB complaints. A phase is `NAME:NARRATIVE_PERCENT:SECONDS`. `unique` repeats no question, and `faults` restarts each replica
in turn while a silo pauses for 2 s. The warm-up is too short to fill the name caches, and silos this small show only a query's fixed cost.

The two versions ran alternately on the same corpus and questions, three times each. A time limit ended the last run of `1017b2f`
after its first phase, so its figures for 20% and for faults are of two runs. The host was contended during the first pair,
which gave the worst latency in every cell but the first row's of `1017b2f`. Latencies include wrong answers.

| | 0.1.0, `28f1b5c` | `1017b2f` | Target |
|---|---|---|---|
| 5% narratives: first answer's p50 and p99, ms | 41-509 and 93-885 | 80-241 and 284-603 | |
| 20% narratives: the same | 47-60 and 112-143 | 252-1,511 and 591-2,836 | |
| Faults: first answer's p99, ms | 306-721 | **247-2,282** | 150 |
| Faults: healthy silos in the first answer | 99.98-100% | 99.94-100% | 99.9% |
| Faults: right answers with every running silo within 3 s | 66% | **76.1-99.86%** | 99.9% |
| 5% narratives: CPU ms a query, all silos together | 23-28 | **46-53** | Half of 0.1.0's, on large silos |
| 20% narratives: the same | 24-26 | **58** | A third, likewise |
| CPU ms a query, aggregators | 4.4-5.4 | 2.9-3.8 | |
| CPU ms a query, stores and coordinators | 1.6-2.1 | 1.5-1.6 | |
| CPU ms a query, client and checks | 2.2-3.8 | 3.9-5.8 | |
| Plans and replies, KB a query | Not counted | 174-185 | 200 |
| All network traffic, KB a query | 526-634 | 231-257 | |
| Stored KB an answer | Not counted | **7.1-7.3** | 7 |
| Batches a second at a silo | 45-96 | 19-**51** | 50 |
| Wrong answers | 1.8-2.1% | 0.07-0.20% | |

No query was refused, and the history checker found no broken promise. Nearly all wrong answers of 0.1.0 miss a variant name.
Those of `1017b2f` miss a member for a narrative, except one identifier question in 2,768 that named a member in which the identifier was not planted.

Small silos take about twice the CPU time of 0.1.0, or 18 to 23 of the 32 CPUs. Latency therefore rises steeply with narratives or
a contended host. [The journal](search-cost.md#names-in-narratives) has the profile, the roofline and a silo of 1M documents, from a busy machine.

## Screening

The phases `screen_accounts:5:40` and `screen_names:5:40` screen 10,000 rows beside that load. This is one run at `5b2d5a0`, with 3,000 documents a silo.
Every known holder was found with a reference, and every silo searched every row. Without screening, p99 was 327 ms.

| List | Duration (target: 60 s) | Other investigators' p99 (target: 20% more) |
|---|---|---|
| Accounts | 19 s | **544 ms** |
| Names with birth dates | **95 s**, of which the first 40 had the other load | **1,572 ms** |

## Beside OpenSearch

`python -m benchmarks.peers` runs fedanswer under an external harness: four random words a query, over 120 silos of 10,000 documents
of 70 words. This is one run at `6f0daa6`, with both systems at the same time on 10 CPUs each, beside a package installation.

| | OpenSearch 3.5, one JVM | fedanswer | Target |
|---|---|---|---|
| Highest closed-loop rate, queries/s | 421 | **370, or 0.9x** | 5x |
| p99 at 60% of that rate, ms | 31 | **380-510** | Within 2x |

The rate omits the 0.7% of answers that failed the harness's check for ten whole documents.

## Commands and the SDK

```sh
taskset -c 28-31 python -m benchmarks.interfaces --scales 1 --cpu-counts 4
taskset -c 20-27 python -m benchmarks.interfaces --scales 10 --cpu-counts 4
```

One run at `2ade57b`, while other benchmarks used the remaining CPUs and the same disk. Milliseconds are the median of 5 commands or 50 calls, with the maximum in brackets.

| | Small, 4 CPUs | Tenfold, 8 CPUs |
|---|---|---|
| Silos of 1,000 documents | 12 | 120 |
| First `cluster up`, s | 13 | 42 |
| Later `cluster up`, s | 15 | 19 |
| `cluster status`, ms | 754 (860) | 958 (1,153) |
| `ask`, ms | 914 (943) | 737 (767) |
| `fetch`, ms | 674 (718) | 518 (557) |
| `silo retract`, ms | 655 (694) | 422 (457) |
| SDK ask, ms | 30 (112) | 54 (114) |
| SDK fetch, ms | 5 (21) | 4 (6) |
| SDK retraction, ms | 30 (94) | 19 (23) |
| Importing one document until an answer cites it, ms | 68 (439) | 77 (230) |
| Short documents imported | 30,000 | 300,000 |
| `silo import` on 4 CPUs, documents/s | 6,300 | 16,900 |
| The idle silo's private memory afterwards, MB | 168 | 120 |
| IDs retracted in bulk | 200,000 | 2,000,000 |
| Retracting them, s | 1.6 | 20 |
| Restarting the silo afterwards, s | 2.3 | 3.6 |

On a busy machine, [indexing](import-cost.md) ran at **0.43 to 0.49** times the rate of 0.1.0; the target is 0.8.

## A long retraction history

`python -m benchmarks.ledger --duration-s 20` runs one silo without documents, with 27,000 accounts, behind a proxy of 100 Mbit/s
and 40 ms round trips. The machine was **not idle**: its load average was about 20 to 43. Each repetition adds 0.4M retractions.

| | Target | From 2M retractions | From 20M |
|---|---|---|---|
| Restart after a crash, s | 10 | 6.5, 7.2, 6.6 | 7.2, 7.6, 8.0 |
| Its peak private memory, MiB | 1,024 | 118, 121, 120 | 153, 125, 151 |
| Recovery of an empty disk, s | | 14, 14, 15 | 93, 104, 95 |
| The same as a share of the link's rate, start-up included | 70% | **45%, 51%, 57%** | **66%, 60%, 67%** |
| A single retraction's p99 during checkpoints, ms | 150 | **160**, 143, 132 | **235, 286, 224** |
| Its p99 beside requests of 50,000 IDs, ms | | 153, 577, 147 | 906, 238, 405 |

Single retractions arrive at 20 a second, beside 10,000 IDs a second in bulk, which cause the checkpoints. None of 4,800 was refused.

## Archives and faults

These were measured only on a busy machine: [archives](../docs/archive.md#measurements), [overload and failover](complete-answers.md), and
[the promises under faults](independent-check.md#release-020). [Testing](../docs/testing.md#benchmarks-on-one-machine) has the commands.
The journal keeps [the figures of 0.1.0](first-release-performance.md).

## Separate machines

120 silos on their own machines of 2 to 6 cores hold 72M documents of 1.7 KB, from 0.15M to 1.5M each. There are 5 replicas of 5 cores with two
aggregators each, 2 coordinators, 40 ms round trips to the silos, 3,000 skewed investigators, and 50,000 retractions a day per member.
The machines are virtual, share hosts and have a tunnelled network. The load is 400 queries/s, and a wrong answer has infinite latency.

Each column is one run of 180 s at `402a466`, the first with cold caches. A silo pauses 2 s of every 8, and each replica is killed and restarted.

| | 5% narratives | 20% narratives | Target, for 400M documents |
|---|---|---|---|
| First answer's p50 / p99, ms | **156 / 398** | **176 / 452** | 100 / 250 |
| p99 in the worst 10 s, ms | 621 | 525 | |
| Healthy silos in the first answer | 99.98% | 99.97% | 99.9% |
| Right answers with every silo within 3 s | **99.52%** | **99.59%** | 99.9% |
| Cores that all silos use | 39 | 44 | 55; 80 |
| Planted holders listed | 99.99% | 99.88% | 99.5% |
| Wrong answers | 67 of 71,829 | 207 of 71,926 | |
| Refusals | 0 | **2** narratives, as `quorum_not_met` | 0 |

Nine in ten wrong answers miss a member for a narrative. Most others assert a rare name that differs from the asked one by a letter or two.
A killed aggregator loses the late replies that it holds, so 404 of the calls to `wait_for_missed` were `unavailable`. A retraction's p99 was 171 ms.
The checker found no violation of P2 in 2,895 fetches, P3 in 185,445 answers, P4 in 8,455 retracted documents, or P5.

One run of 150 s at `f842214`, with 119 silos and 5% narratives, had these faults in turn: a replica that rejoins with an empty disk,
another that is partitioned, power loss on a replica and on a coordinator, and 1% packet loss. None of 60,226 queries was refused, p99 was 436 ms,
and the checker found no violation. The empty replica copied 0.8 GB and was ready within 12 s.
