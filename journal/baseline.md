# Baseline

The tag `baseline` is commit `c41bcad`, the first on which the whole main job was checked end to end.
Later speed is measured against it, with `python -m benchmarks.cluster_load`.

## What was checked on it

| Check | Result |
|---|---|
| `make demo` in a fresh clone, on 2 cores, after installation | 16 s as root, 13 s as `nobody` |
| `make test` in that clone, as root, on 16 cores | 1,024 passed, including P1 to P6 and bad input; 1 skipped for lack of the next row's data |
| AWS's real Nitro document; its debug-mode one | Accepted; rejected |
| Robocall transcripts in 31 silos: the Amazon iPhone question; a phone number | 26 of 26 members; 5 of 5; no others; all 31 contributed |
| CFPB complaints in 120 silos | All 120 contributed. MoneyGram: 3 of 3 members and no others. A scam through Zelle: 1 of 2 and 3 others, which fails the script's quality bound |

## Figures

120 silos of 10,000 generated documents, 3 replicas, 2 coordinators, 50,000 retractions a day per silo,
30 s. Everything, the load generator included, ran on 16 CPUs of a 32-core VM. **The machine was
shared** with test suites and other clusters, and each row is a single run. The latencies say more
about that contention than about the code, so a comparison must run both commits again, alternately.

| Engine | Offered queries/s | Load average | p50 ms | p99 ms | Completeness | CPU ms/query | Of which silos | Wrong | Refused |
|---|---|---|---|---|---|---|---|---|---|
| tantivy (the default at this commit) | 100 | 86 | 207 | 392 | 100% | 98.3 | 86.5 | 4 of 3,095 | 0 |
| `--engine numba` | 400 | 45 | 666 | 1,813 | 100% | 15.7 | 11.3 | 31 of 12,151 | 4 |

At 98 ms per query, 400 queries/s would need 39 cores; an earlier tantivy run at 200 queries/s refused
79% of its queries. Neither run in the table violated P2 to P5. Every wrong answer was a pasted narrative
that missed a member of its ring (member recall 99.96% and 99.98%, precision 93%), so the benchmark exits
with 1 at this commit.

The baseline is not a naive first version. Batching, the columnar reply format and the numba engine were
written before the first end-to-end run, so their gains are in their own entries.
