# Each machine of a split pair signed its own proposal

**Found by:** a model-written review of the standby.

**How it showed:** With the pair's link cut, `policy sign` succeeded on both machines for different proposals of one version. So it did while the stores were down, although the link worked.

**Cause:** The records were exchanged only through an active process's session, and a failed exchange was ignored.

**Fix:** The command stores the record on the peer first, whatever that one's role, and fails if it has another. If the peer does not respond, only the active machine signs, once its standby
has the record or has lost its ticket. The standby then becomes active only through a catch-up, which copies the record.
Recording votes in the ledger was rejected: members vote when the stores are down, for example to replace them. Requiring both machines was rejected, since a dead standby would block every vote.

**Cost:** A peer that drops packets delays the command by 10 s. If neither process is active and the peer does not respond, signing needs `--supersede`.
After `switch-over --force`, a vote that only the lost machine knew is unknown until that machine returns.

**Test:** `test_split_pair_signs_only_on_the_active_machine` and `test_vote_without_the_stores_reaches_both_machines` in `tests/cluster/test_standby_state.py`.
