# Limits under overload and outages that remain

The records of 0.5.0 admitted these. Each was read again in the code of 0.6.0, and the runs below are new unless they link to another entry.

## Fixed, or no longer seen

| In 0.5.0 | Now |
|---|---|
| With six events at 2,700 members, 82% of the answers were complete in time, and nobody had traced it | [Traced](national-faults.md). Later runs had [99.35, 99.66, 99.27, 99.94 and 85.4%](national-runs.md), the last with a starved machine. The target is still missed. |
| An overload outlasted its cause on a large roster | Resends are [bounded](leaves.md#slow-is-not-dead), and shedding [shrinks the windows](bugs/shedding-enlarges-windows.md). With 260 real silos, refusals [ended within 1 s](true-refusals.md#measurements) of the load's fall, but for 14. Clients that share saturated CPUs still recover late. |
| `wait_for_missed` failed as `unavailable` after a delay of 0.3 s | It returns the first answer, which lists the missed silos, and a later call can succeed (`test_refused_repeat_returns_the_first_answer`) |
| A root's pause or death lost the pending second answers | The client [repeats the search](second-answers.md#a-repeated-search). A root's death then cost [1 incomplete answer](national-runs.md#the-seventh-run) at 2,700 members. |
| A leaf's pause left 72% complete, and a starved replica slowed most answers | [The hedge](failover.md#the-hedge) left 4 slow answers for 576, and [an earlier verdict](national-faults.md#a-starved-replica-of-a-small-roster) 14 to 22 for 75 to 96 |
| Three scenarios missed a limit with 20 silos on four busy CPUs | With 20 silos on five CPUs at a load average of about 35, `wait_for_paused_silo`, `race_retractions` and `fail_replicas` passed in one run each. [`overload_service`](bugs/overload-onset-times-out-searched-calls.md) passes in some runs on a busy machine. |

## No fix is possible, or the attempts failed

| Limit | Why |
|---|---|
| `wait_for_missed` can return the first answer, and later a second | While the root is unreachable, a client cannot know whether a second was saved. It can only wait without limit, fail, or withhold a holder later. |
| Crashes forfeit up to 43% of a day's limit | After a crash, nobody knows how much of the reserved block was released, so P5 requires counting all of it. [Smaller blocks](crash-forfeits.md) make replies wait for the stores, and [replicated final counts](ledger-traffic.md) take gigabytes. |
| At 3,840 questions a day, 21% of the numbers are not searched among masked values | Each such search is a guess at a masked value, which the lookup limit exists to bound. It was [46%](default-deny.md), and the answer says so. |
| No answer is saved while one store is down and another is full | [P2 needs two disks](full-store-disk.md) |
| Saves are slow while a store and 675 silos return, and a boot grows without archives | [The attempts](store-tails.md) cut both, and miss the target |
| Above 256 members, a link that drops every packet costs 5 s | Earlier verdicts [caused a storm of resends](leaves.md#slow-is-not-dead) |
| A silo without spare CPU time falls behind | [One cause is fixed](bugs/throttled-silos.md). With five of 24 silos at 1.2 times their use and jitter, all 3,970 answers of a run on five CPUs were complete. The original run, with 120 silos on an idle machine, was not repeated. |

## Leads that are no bugs

- **Admission does not count a failed leaf's resends.** A batch without a quorum is in the window already. An answered one goes only to that leaf's silos that owe a reply, at most three times and within its 2.5 s. Counting those would refuse queries for the sake of the slowest third, which the window ignores by design. A run at 2,700 members had [10 resends outside its faults](failover.md#on-separate-machines).
- **A client of 0.5.0 gets `quorum_not_met` for some costly bulk calls from new aggregators.** That is [its own bug](bugs/slow-searches-drop-bulk-backlog.md): in one run each of 400 such calls, 399 failed so with aggregators of 0.5.0, and 1 of the 51 that ended with new ones. The only code that it would hold is `overloaded`, which must not name a charged call.
