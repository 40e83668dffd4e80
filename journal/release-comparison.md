# 0.2.0 beside 0.1.0 on one machine

## Problem

Each part of 0.2.0 had been timed alone on a busy machine. Nothing had compared the whole system with the release on the harder corpus.

## Method

We copied `benchmarks/{cluster_load,generated_cluster}.py` and `fedanswer/workload` into a checkout of `28f1b5c`, and removed `common.` and `member.`
from their imports. The release kept its own `grading.py` and `operations.py`, since it has no second answer. Screening, link delay and
the population setting were left out. It does not count its bytes, so the benchmark also reads the loopback interface's counter.
[Another entry](second-release-performance.md) has the final figures.

## What it showed

We expected half as many batches and smaller replies to halve a silo's CPU time. It doubled. Search in a small silo
[grew about tenfold](search-cost.md#names-in-narratives), and 120 silos each pay that for every query.

| CPU ms a query in all silos; p99, ms | 5% narratives | 20% narratives | CPU seconds spent waiting for the host |
|---|---|---|---|
| `28f1b5c`, 3,000 documents | 30.1; 827 | 26.7; 194 | 318 |
| `5b2d5a0`, 3,000 documents | 43.4; 327 | 59.6; 1,701 | 170 |
| `28f1b5c`, 1,500 documents, run 1 | 27.6; 885 | 25.5; 143 | 378 |
| `1017b2f`, run 1 | 47.9; 319 | 57.9; 2,836 | 150 |
| `28f1b5c`, run 2 | 22.7; 97 | 24.1; 117 | 3 |
| `1017b2f`, run 2 | 46.0; 284 | 57.7; 591 | 1 |
| `28f1b5c`, run 3 | 22.8; 93 | 24.8; 112 | 1 |
| `1017b2f`, run 3 | 53.3; 603 | Stopped | 34 |

The larger name cache of `1017b2f` shows no gain in phases of 7 s. In the one pair with a quiet host, p99 under faults fell from 317 to 247 ms,
and complete answers rose from 66.5% to 99.86%. With a contended host the new version has no spare CPUs, and only 76% were complete.
With 20% narratives and faults, `5b2d5a0` had a p99 of 1,541 ms and 88.5% complete answers.

Screening a name with a birth date cost about 1.3 CPU ms in each silo at `5b2d5a0`, estimated by subtracting the other load. Compiling such a name became
twice as fast afterwards, but screening was not measured again, and its group size and concurrency were not tuned.

## The peers' workload

One run at `2ade57b`, with other benchmarks on the remaining CPUs. OpenSearch 3.5 on 10 CPUs reached 379 queries/s in the closed loop and sustained 341, at a p99 of 59 ms.
On 10 other CPUs, fedanswer reported no measured phase within the limit of 250 s. We did not find the cause, and suspect the import of 1.2M documents.
In a trial with six silos every answer failed the harness's check for ten whole documents. The guess was that a reply had room for only one.

There were three causes. Words such as `w00123` are identifiers. With letters for the digits they became unknown words, which the
parser reads as names, at 8 CPU ms a silo and query; a typed `Query` avoids that. And an excerpt is one passage, while 100 words
make two. With 70 words a document for both systems, the harness's own check passes, and
[the ratio](second-release-performance.md#beside-opensearch) is 0.9x. Release 0.1.0 had 2.0 to 2.4x on 100 words.
