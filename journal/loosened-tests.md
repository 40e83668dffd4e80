# Tests that had been loosened

A model-written review of 0.3.0 listed the tests that had been loosened, or run on easier conditions. This is their state, apart from those that need separate machines.
The runs had 10 CPUs of a 32-core machine whose load average was 20 to 57. Each ran once.

## Restored, or as strict

| Test | State |
|---|---|
| The memory scan retried only its positive control | The leak scan runs in each of those attempts, under the same load |
| The independent check's timeout of 300 s | 240 s again. The longest scenario took 213 s. |
| Its two clusters at once | Three. At `70621bb` it answered 48,294 questions during 577 outages, with no broken promise and no missed deadline. Three `late_replies` cases of one question missed: a silo that had just resumed from 13 s stayed `timeout`, while the questions around it had `recovering`. |
| `bc6b260` and the watches' PIN notice had no test | `test_call_that_lost_three_attempts_is_overloaded_only_in_congestion` and `test_watch_and_case_show_that_a_pin_is_never_found` |
| The rollback simulation's dropped invariant | Within the fault model it is checked, there until the first rollback of all stores, and in `verification/simulation/checker.py`. After one, no party has an entry of the other machine. 100 seeds pass. |
| `retraction_p99_ms` omits the generator's cleanup | That burst has its own figure and counts for P4, and `race_retractions` limits a burst of 50,000 to 10 s. It took 3.1 s. |
| `pause_silo` with 18 silos | With six silos faulted, 12 or 14 leave less than a quorum. With 18 it passes. |
| `lose_store_disks` with five replicas at 800 queries/s | It passes, with 12 silos and 130,819 answers |
| The usage check's `restored_silos` | No scenario uses it, since [aggregators share their askers' names](bugs/usage-omits-new-investigator.md) |
| One paused silo of 14, with a p99 of 868 ms | It gave 182 ms at `b361617`. The old run is not explained. |
| The independent check's allowance for an omitted asker | It needs a restart of all replicas, instead of one. At `b361617`, 41,857 answers during 577 outages broke no promise, and 22 calls exceeded 3 s while the recorder stalled. |
| The key request test stops two replicas | [Reviewed](independent-check.md) as equally strict |

## Not restored

| Test | State |
|---|---|
| The overload scenarios | [Run on 10 CPUs](bugs/overload-on-10-cpus.md). Both still fail in most runs. |
| `race_retractions` on busy CPUs | It fails, with an acknowledgment p99 of 112.5 ms against 100, and with 99.89 and 99.4% of the silos in two phases. A later run had 197 ms. Side by side at 200 queries/s, 0.3.0 had 91.5 ms and `ac73ed9` 94.8, so load is the probable cause. |
| The independent check on one CPU | `late-replies` and `edge-cases` fail at `b361617`, with 149 s of recorder stalls, 2,201 deadline misses and 966 refusals. All 9,711 fetch cases hold. For 118 answers, one `wait_for_missed` returned the first answer and another the second, which `has_one_result` reports. |
| The independent check on 4 CPUs; its two discarded `overload` designs and the variant with 63 misses | Not run again. The present `overload` showed [another bug](bugs/long-questions-wait-without-limit.md). |
| Its rules for repeats, bursts and lost disks | Unchanged. They allow what `docs/architecture.md` describes, and were not reviewed again. |
| The twelve other fault scenarios with 120 silos; the silo of 20M documents; the archive campaign above 5 questions/s; the store's model of 5 slots and 3 faults | Not run |
| The grader's use of the product's synonym tables | Unchanged |

## Tests that 0.5.0 changed after timing failures

Each commit was read again for 0.6.0.

| Test | Change | Finding |
|---|---|---|
| `test_large_roster_faults.py` | Cleared the members' budgets | It hid [a bug](bugs/stall-refuses-next-hello.md), which is fixed. The change is undone. |
| `test_paging.py` | None | Its failure showed [a bug](bugs/paged-index-stays-resident.md), which is fixed |
| The console's tests | Pressed Enter instead of clicking Confirm | It hid that a preview moved the button, which is fixed. The tests click again. |
| `test_tags.py` | Reads all pages from one snapshot | It hid no bug: a merge between two pages gives a notice, which now has its own test |
| `test_batch_cost.py` | Fixed an estimate that depends on the disk's speed | Set-up only. The test counts calls. |
| `test_console_casework.py` | Looks for a row in the case's overview only | Stricter |
| `test_console_cases.py` | Waits until a silo reports its overdue source | A silo checks its sources at every tick of its gate, so the test's interval of 1 ms needs that wait |
| `test_controls.py` | Restarts a coordinator without waiting for a vetoed link | Set-up only |
| `test_readiness.py` | Keeps its clock file longer | Set-up only |

The console's tests click the button again, since [that bug](bugs/preview-moves-button-during-click.md) is fixed. A second model-written review read the other changes of this table, and agrees.
Its one reservation is that `test_tags.py` no longer pages across snapshots.

## Tests that 0.6.0 changed

A model that had written none of them compared each with its predecessor.

| Test | Finding |
|---|---|
| The budget tests of `test_root.py` and `test_leaves.py` | Weaker: they covered any CPU time, and now only a frame's size. That hid [a bug](bugs/revocation-work-is-undercharged.md). Three new tests cover the other charges. |
| `harness.py` delivers nothing on a closed link | As strict. A real link does the same. |
| `test_late_findings.py` | It also ignored the notices of unsent text, and only ran format 7. It now ignores just the new notice, and runs both formats. |
| `test_completion.py` has word vectors by default | As strict. A new test covers both kinds of query without them. |
| `test_deadline.py` | The old test pinned a bug. Both changed tests took `LEAF_FAILOVER_S` from the code, so none limited that wait. One now has the number. |
| `test_session.py` has `minimum_link_version=0` | As strict. A new test shows that a new consortium refuses version 7. |
| `test_follow_up_privacy.py` | Its checks are unchanged, for each replica. It does not compare the replicas' times. |
| `test_paging.py` | Weaker: a search preceded the first reclaim, so `reclaimed_count > 0` no longer showed one during a search. It now counts only the pages reclaimed within the span of one search, which is stricter than 0.5.0's. |
| `test_sections.py`, `test_formats.py`, `format_6.json` | As strict. The vector now comes from the release that wrote the format. |

## Limits and workloads that 0.5.0 loosened

| Change | Finding |
|---|---|
| `test_calls.py` allowed 10 and 7 pings, not 3 | Looser by design: pings replaced heartbeats. The calls send 9 and 6, which are now the limits. |
| The simulation allows 2% of calls a second search | Looser. Of 80 runs, four had any, with at most 0.9%, and none of those was an overload. Overloads now allow none. |
| The generator of `test_cues.py` | It hid no difference. Both earlier generators give equal results, but only 4 and 11 texts with unquoted spans, where the test needs 21. |
| The grader excuses variant spellings | Looser: it trusted the answer's own mark. The member must now also hold a planted name within one edit, so the truth decides again. Of 468 planted names within three edits of an asked one, the product asserted the 4 at one edit and no other. |
| The grader checks no excerpt of a possible match or a typology | Restored by `2479d750`, before 0.5.0; an earlier review had read only [the journal](workload.md). `test_load_generator_accepts_other_words_only_if_they_are_cues` rejects an irrelevant excerpt of both. |
| Eight cases of `tests/answering` became anchors of the training | They now detect regressions only, and are no evidence of accuracy. Unchanged. |

## The check of the two restored tests

A model that had written neither change compared them with their earlier forms.

| Test | Finding |
|---|---|
| The reclaim test of `test_paging.py` | Stricter than 0.5.0's, which also counted pages reclaimed between searches. It repeats a round that reclaimed nothing, but compares the results of every round. It fails when `madvise` reclaims nothing. |
| The grader's namesakes | Stricter than 0.5.0's, which excused any member that the answer marked. Of 1,217 name questions at 2,700 members, 1,144 now excuse no other member, as before `553fd34f`. The other 73 excuse only holders of a planted name within one edit, and only if the answer marks them. |

`test_revocation_exchange.py` passed with any large `MIN_CONFIRMING_MEMBERS`, since its positive test sets it to 0. A new test fails with 31, 33 and 1,000,000.
