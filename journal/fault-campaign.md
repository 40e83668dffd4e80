# Fault campaign on one machine

`python -m benchmarks.faults --document-count 1000 --rate 200`: 120 silos, 3 replicas, the numba engine.
Two clusters ran at once on 16 CPUs of a shared 32-core VM, so **the latencies are those of a starved
service**: with no fault at all, p99 was 2,315 ms in the first pass and 670 ms in the second. 400 queries/s
was not sustained there, hence 200. The scenarios and their limits were the same in both passes.

- Pass 1: `c41bcad` (`baseline`), load average 45 to 148. It was stopped to test a fix, after seven complete
  scenarios and part of an eighth.
- Pass 2: `dfbbd1c`, load average 30 to 137, all eleven scenarios.

In the 18 complete runs, all 190,491 answers were fetched again afterwards, and no check found a violation
of P1 to P5. Five of the eleven scenarios met every requirement in pass 2. Times below are in ms.

| Scenario | Requirement | Pass 1 | Pass 2 | Met in pass 2 |
|---|---|---|---|---|
| `pause_silo` | p99 at most 500: one paused; six slow or dead | 801; 1,199 | 698; 797 | No |
| | 99.9% of healthy silos | 100% | 100% | Yes |
| `lose_quorum` | Answered at quorum | max 472 | max 201 | Yes |
| | Refused within 3,000 below it | max 2,836; 6 of 1,224 as `overloaded` | max 2,957 | Yes |
| `fail_replicas` | Within 3,000: replica killed | 2 refused | max 804 | Yes |
| | Coordinator killed | 164 refused | max 882 | Yes |
| | Replica paused | p99 1,414 | p99 1,394; 1 wrong answer | No |
| | Replica partitioned | p99 1,156 | p99 3,159; 12 of 6,396 refused | No |
| `restart_replicas` | Serving with 120 silos within 3,000 | 2,369 to 2,795 | 2,179 to 2,487 | Yes |
| | p99 up by at most 20% | 21%; 26 refused | 8% | Yes, within the noise |
| | p99 at most 500 while a silo pauses too | Not run | 2,520 | No |
| `lose_store_disks` | Every ID fetches the same bytes | 11,929 of 11,929 | All | Yes |
| | Every query answered meanwhile | 273 refused | 56 of 13,459 refused | No |
| `race_retractions` | Acknowledgment p99 at most 100; 50,000 in 10,000 | 452; 809 | 73; 611 | Yes |
| `exceed_limits` | At most 2,250 passages received; others answered | 2,109 | 2,142 | Yes |
| `overload_service` (5 CPUs) | 80% of 274 queries/s, with 822 offered; bounded memory | Not run | 317 queries/s; 3% more memory | Yes |
| | `overloaded` within 3,000 | Not run | max 10,629; 65 other codes | No |
| `fill_disks` | Answered with a minority full; recovery without restart | Not run | max 443 | Yes |
| | `unavailable` within 3,000 with all full | Not run | max 3,002; 1 other code | No |
| `corrupt_messages` | Charged at most 3 passages per intact request | 8,130 of 8,133 | 8,046 of 8,049 | Yes |
| | Other members' p99 at most 500 | 428 | 445 | Yes |
| `observe_responses` | One response size | Not run | 1 | Yes |

The probability that an answer with a match is slower than one without was 0.46 at 15 queries/s (541
queries) and 0.50 at 200 (6,807). Two runs with 18 silos gave 0.54 and 0.50. Contention hides small
differences, so this does not show that a quiet deployment leaks nothing.

## What it found

- **`silo usage` omitted investigators after a crash.** Their names were written to the ledger lazily. The
  limit held, because the opening reservation covers everyone. The silo now reads the release log's tail at
  boot. After an old or empty disk those names are unknowable, so the checker was relaxed to accept an absent
  name, but not a low count, from such a silo. That remains a gap in the usage report.
- **Below quorum, 9% of refusals said `overloaded`, and the slowest took 3.7 s** (400 queries/s, before
  pass 1). Changes to hedging and batch scheduling left the 6 and 0 cases above.
- **Narratives missed a ring member** in about 0.2% of all queries. Accepting evidence that lies in one dense
  sentence left 2 such answers in pass 2's 120,564. They fail `pause_silo` and `fail_replicas`.

## Open

- A starved aggregator refuses slowly, up to 10.6 s under overload.
- When a coordinator drops a message but relays pings, the client waits 10 s and does not ask again (243 of
  2,616 queries in `corrupt_messages`).
- One run of `lose_store_disks` with five replicas, at `bc997d4`, had only 96.7% completeness and 88 refusals
  in 39,765 queries. It reached its time limit before the promises were checked, so five replicas are
  unverified. That commit gives all local silos one shared CPU share, which could starve them on a busy
  machine; this cause was not confirmed.
- Whether the latency misses are due only to contention needs a run on a quiet machine.
- Not covered here: real power loss, midnight and clock faults. Forged policies and malformed silo replies are
  tested in `tests/promises/`, but not under load.

## A later pass

On 12 or 20 CPUs with less contention, and after the changes in [separate-machines](separate-machines.md), nine scenarios met
every requirement at 400 queries/s ([figures](first-release-performance.md#faults-on-one-machine)). `lose_quorum` first failed again, with 156
of 2,434 refusals as `overloaded`: the client stopped waiting once any aggregator had refused, just before the specific refusal arrived.
It passed after that was fixed. `overload_service` still fails, with 103 `unavailable` refusals and a slowest of 4.2 s.
`lose_store_disks` with five replicas kept every promise, but one refusal took 3.2 s. A five-replica `fail_replicas` that shared its 10 CPUs with
three other clusters took 3.9 s for an answer, and was stopped.

## At 800 queries/s

120 silos of 1,000 documents on 20 CPUs. With no fault, `71a241e` had a p99 of 161, 238, 228 and 1,201 ms at 400, 600, 800 and 1,000 queries/s.
A paused silo adds the 250 ms grace period, so 800 was the highest rate that left room below 500 ms. It was kept for all passes.

| Pass | Commit | Other 12 CPUs busy | Result |
|---|---|---|---|
| 1 | `71a241e` | 84%, and up to 500 MB/s of disk writes in all | Stopped after two scenarios. `restart_replicas` had a p99 of 2,501 ms and 42 refusals with no fault, and 1,465 ms with a restart and a pause |
| 2 | Part of `c51ba51` | 0 to 100% | Stopped after two scenarios: 806 ms with a restart and a pause, 646 with a paused silo, 615 with six slow or dead |
| 3 | `c51ba51` | 30% | 10 of 13 scenarios passed. `lose_quorum`: 76 of 4,792 refusals had another code. `restart_replicas`: p99 rose by 63%; 553 ms with a pause. `pause_silo`: 696 ms with six slow or dead |
| 4 | `3c60ee7` | 27% | `lose_quorum` and `fill_disks` passed. `pause_silo` and `restart_replicas` passed with `--spread-load` |
| 5 | `98f763f` | 5% | The other 11 scenarios. `restart_replicas` (591 ms) and `pause_silo` (541 ms) still fail; for `observe_responses`, see below |

No pass had a wrong answer or a violation of P1 to P5. [Failover and overload](failover-and-overload.md#third-version-more-load-than-one-aggregator-takes)
has the causes and each change's effect.

- **Still open:** the two p99 misses come from `concentrates_load`, which fills one aggregator to 87% although CPUs are idle.
  A local cluster now [spreads when it has CPUs to spare](load-distribution.md#decision).
- **Spreading on 20 CPUs of a busy machine was worse** (pass 6, `a99183e`, stopped after nine scenarios, with the other CPUs almost fully busy). `lose_quorum`,
  `fail_replicas`, `partition_two_replicas` and `exceed_limits` passed. p99 was 522 ms with slow or dead silos, rose from 149 to 258 with restarts, and was 554 with a pause too.
  `wait_for_paused_silo` refused 394 of 27,142 queries. `lose_store_disks` refused 538 of 53,421 as `overloaded`, and its slowest refusal took 5.3 s.
  The virtual machine was suspended for about 71 s during that scenario, which may have contributed.
- **The next scenario of pass 6 reported 19,487 violations of P4, because the checker was wrong.** The suspension stepped the date. Each recording process had fixed
  its offset from the monotonic clock at its own start, so the harness's retractions appeared 71 s earlier than the new workers' questions. The three
  printed cases, 47 to 64 s "after" a retraction, were 7 to 24 s before it. The history was not kept, so the rest were not rechecked. Recorders now use the monotonic clock alone.
  An independent review shifted the old recorder by 71 s and got 2,904 false violations on the same two silos, and none with the new one. The scenario also passed at 120 silos on another machine.
- **Still open:** in pass 3, 7 requests below the quorum got no response within 2.8 s, after a delay of about 300 ms whose cause is unknown.
- **Five replicas did not finish `lose_store_disks` at 800 queries/s.** Twenty restarts each copy a store that grows by 20 MB/s, so the phase
  reached its 300 s limit, and the harness kept every clone's disk until 60 GB were full. It now deletes them. The scenario passed at 400 queries/s.
- **A mistake spoiled `observe_responses` in pass 5.** The long simulation started on the same CPUs before it had ended. The service
  was overloaded, and the run failed with two response sizes and refusals after recovery. The scenario was run again alone.
- **The documented seed no longer showed the three-step loss.** Any protocol change moves a seed's schedule. Without incarnation vectors, 35 of 500 seeds
  failed at `71a241e` and 21 of 300 at `98f763f`, so the command now names a range. With them, 3,000 seeds passed at both commits. Spin verified
  3 slots with 2 faults (1.5M states) and 5 slots with 1 (5.4M), and found the loss at depth 44 without vectors.
- **Timing reveals something at 15 queries/s.** A match was slower than a non-match with probability 0.44, 0.42 and 0.42, on the same 541 questions
  (standard error 0.025); its median was 2 ms lower. The cause is unknown, and may be the seeded arrival times. At 800 queries/s it was 0.51.

## With one routing model

12 silos of 1,000 documents at 200 queries/s, four scenarios at a time, on 32 shared CPUs at load averages of 10 to 70. No run had a wrong answer
or a violation of P1 to P5. The first pass ran at `f842214`.

| Scenario | First pass | After the changes |
|---|---|---|
| `wait_for_paused_silo`, `lose_quorum`, `fail_replicas`, `fill_disks`, `corrupt_messages` | Passed | Passed |
| `lose_store_disks` (5 replicas), `partition_two_replicas`, `exceed_limits` | Passed | Not repeated |
| `restart_replicas` | Latency miss: p99 113.1 ms, for a limit of 112.8 | Not repeated |
| `race_retractions` | Latency miss: retraction p99 124 ms, for 100 | Not repeated |
| `pause_silo` | 325 refusals: six absent silos leave no quorum of 12. At 14 silos, 168, and a p99 of 868 ms with one pause. | Passed at 18 silos, the fewest that keep a quorum: p99 133 and 314 ms |
| `observe_responses` | Two response sizes: the generator warmed up with a narrative, which has its own size class | Passed, without narratives in a load that has none |
| `overload_service` | [Collapsed](failover-and-overload.md#collapse-with-many-clients) to 28 answers a second | Keeps its throughput, and **still fails** on some refusals |

**Still open:** while a quorum is absent for 0.6 s of every 0.7, the refusals say `overloaded` and not `quorum_not_met`.
