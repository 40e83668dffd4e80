# What "in sync" checks

## Problem

Model-written tests of 0.5.0 deployed pairs as the guide does, each process with its own `trust/`. No takeover lost a document. But a standby that was in sync could lack the release log,
quote what the member had since excluded, restore a lifted pause, or exit at its takeover. It compared sizes, of only some files, and never read its configuration again.

## Design

| Rule | Mechanism | Rejected |
|---|---|---|
| Equal content | Digests of the logs at each catch-up. Between those, each file's inode, size and change time; any difference starts a new session. | Repairing within the session needs a second path beside the catch-up. Hashing every second costs a core for each GB. |
| Nothing is forgotten | The small files of `trust/` are compared by one digest each second. A test compares both machines' directories, and fails for a file that differs and is not in `LOCAL_FILES`. | Copying every file of `trust/` would also copy whatever an administrator keeps there. |
| Ready to serve | The passive process repeats the checks of a start with its current `silo.toml`. A failed one makes it not in sync, but its ticket stays, so it still takes over after a crash. | Failing `standby-status` for different rules would block the guide's procedure, which changes one machine first. `doctor` fails instead. |
| An index for its own rules | A child process builds it from the received segments. Documents are matched by content, as in [an upgrade](index-upgrade.md), so the active process's merges cost no analysis. | A thread cannot be ended at a takeover. Indexing in the takeover is what failed. |
| The process that can serve has the role | The handover follows the cause in the silo's status, and the standby's checks use the same disk probe. | Handing over without the peer's probe would alternate the roles during an outage of all aggregators. |

A pair negotiates by the link version in the standby's inventory. A pair of 0.5.0 and this release was run through a whole upgrade, with a crash and switch-overs by both releases' commands, and served every import.
A load of 150 s on 4 silos and 3 pairs, with 90 random faults and 6 damaged files, passed the history checker of the earlier tests.
`cluster up --standby` has [separate directories](bugs/local-pair-shares-trust-directory.md) too.

`test_takeover_after_random_faults_and_votes_changes_nothing` adds a vote and a thread to a load, causes one random fault or damage on either machine, and compares all that a member observes across a switch-over or a crash.
Seeds 0 to 31 passed on two cores. In seed 32, a question timed out at a load average of about 200, while the test's own writes of small files took up to 0.7 s each.

## Cost

One shared 32-core VM at a load of 40 to 120, with both processes on one disk and a warm page cache.

A pair with 2M generated documents (2.4 GB) and 4 worker processes, under 10 questions a second. One run:

| | |
|---|---|
| An empty standby's catch-up | 31 s |
| Missed in a switch-over with equal rules, five times | 0.5 to 1.0 s |
| Until the former primary was in sync again | 0.6 to 0.9 s |
| Preparing the index for a new `withhold_phrases` | 428 s, with none of 4,185 answers missing the member. The import had taken 173 s. |
| Missed in the switch-over to those rules | 5.1 s |
| Answers under the old rules after it | 0 of 261 |

At that rate, 20M documents would need 50 s for such a switch-over (extrapolated), close to the 60 s after which a former primary resumes. It therefore waits 20 s for each million documents that its peer adopts.

The guide's commands were then followed twice with 2M documents, on two shared cores, under 5 questions a second. Both files changed `sar` from `excerpt` to `exclude` and gained a phrase.
Each question's record differs between the two sets of rules. The first run [needed three `switch-over` commands](bugs/switch-over-gives-up-on-large-index.md), and the second needed one.

| | First run | Second run |
|---|---|---|
| The import | 534 s | 748 s |
| A new standby's start and catch-up | 31 s | 35 s |
| Until `switch-over` succeeded | 661 s | 798 s |
| Answers that missed the member meanwhile | 44 of 3,547 | 31 of 4,030 |
| Until the former primary had the new index | 40 s | 30 s |
| Answers under the old rules afterwards, through a crash and another switch-over | 0 of 623 | 0 of 606 |

`benchmarks.standby` with 100,000 documents, in three alternating runs with each fault twice. Seconds:

| | 0.5.0 | With the checks |
|---|---|---|
| Missed in a switch-over | 0.28 to 0.82 | 0.28 to 0.58 |
| Missed after SIGKILL | 0.29 to 0.51 | 0.33 to 0.39 |
| A killed process is in sync again | 1.5 to 4.7 | 1.4 to 2.3 |
| The former primary is in sync after a switch-over | At most 0.02 | 0.01, but twice 6 to 7 |
| The import, beside a standby | 11.2 to 14.1 | 11.4 to 19.3 |

Both slow returns were in the first round after the import, and two further runs did not repeat them. A boot's end waits for a merge in progress, which may be the cause.

The checks alone, three runs each:

| | |
|---|---|
| Digests of 1 GiB of logs, at most once a day in each process, during a catch-up | 0.83 to 0.94 s, against under 1 ms for the sizes |
| The same with cached digests | 0.2 ms |
| The stamps of 1,000 files, up to three times a second | 4 ms |
| Finding the changed pages of a 40 MiB catalog | 4 to 10 ms |

## What remains

- A log that the standby's disk alters without a write stays damaged for [one round of the scrub](bugs/standby-misses-silently-altered-log.md).
- The standby writes its whole catalog for each commit.
- A takeover after a crash indexes whatever the standby had not yet prepared.
- With a 0.5.0 process in the pair, logs are compared by size, and votes and issued profiles are not copied.
