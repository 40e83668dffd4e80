# One model for the rules of sources

## Problem

Ten rules govern imports, retractions and recoveries. The model test passed documents to the silo, so it had no reader, file, message, dry run or earlier release, and asked no question.

## Decision

`tests/ingest/test_model.py` alternates its steps with those of `exports.py`, on one silo, and compares all searchable texts with the model after each.
The added sources are two directories, two mailboxes, a table without a key and one with an inferred key and versions. Every second history starts with data of 0.4.0 and 0.5.0.
`command_machine.py` runs the same histories by `fedanswer silo` commands on a cluster, and reads the silo by one question for each record.

| Choice | What lost |
|---|---|
| Both kinds of source in one history | Separate histories are faster, but miss a retracted file that delays another source's rows |
| The model says when a confirmation may be required, and that no retracted record is searchable | Predicting each confirmation would repeat the code |
| Numbers are spelled in letters | An excerpt masks unlabelled digits |

## Results

- It found three bugs: [an edit that passed](bugs/retracted-row-hides-vanished-sibling.md), [a needless confirmation](bugs/retracted-file-delays-rows-of-another-source.md) and [a wrong count](bugs/restricted-copy-counted-as-unchanged.md).
- Seed 178 showed [a fourth](bugs/refused-export-counts-as-a-state.md).
- It missed [that a retraction removed other customers' rows](possible-copies.md), because every text belonged to one record. `stock_rows.py` now shares texts, and four more mutations fail.
- It missed [the copies of a deleted record](bugs/retraction-of-deleted-record-leaves-copies.md), and those with other columns. `copy_forms.py` now has both, in any order, with two more mutations.
- It fails with each of 32 mutations, at least one for each rule. Two more passed 16 histories: an import without `find_retracted_content`, and a resolver without `_is_confirmed_foreign`. Other checks overlap both.
- A history of 45 pairs of steps takes 4 to 5 s on a busy machine, and one of 40 on a cluster about 4 minutes.

## Limits

- The data of earlier releases is written by this release's code in their formats, and only in process. `tests/compatibility/` has their real files.
- After a crash or a recovery, the model in process reads from the silo which import supplied a version. On a cluster it imports new versions instead.
- A cluster's silo is killed while a snapshot's pipe is open, and not between commits.
- No history retracts during a recovery or an import. `test_retraction_reach.py` has histories of the former.

## A cost that its review measured

A retraction now searches each record's copies, and normalizes its text six times. `silo retract` of 50,000 keys took 6.3 and 6.4 s with texts of 70 bytes, and 8.7 s with 550 bytes.
Release 0.5.0 took 2.9 s for both (one silo, load average about 45 on 32 cores).
