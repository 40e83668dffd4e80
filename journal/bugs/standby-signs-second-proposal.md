# After a switch-over, a member signed two proposals for one version

**Found by:** a model-written test of 0.5.0.

**How it showed:** The second `policy sign` succeeded without `--supersede`. The records of issued profiles and of a store loss were missing
too.

**Cause:** Only four files of `trust/` were replicated.

**Fix:** The two compare the digests of the other files every second. `policy sign`, `policy approve` and `silo issue` wait for that
exchange, on either machine.

**Cost:** Those commands take a few round trips more. [A split pair](split-pair-signs-two-proposals.md) needed a second fix.

**Test:** `test_member_signs_no_second_proposal_on_either_machine` and `test_every_file_is_replicated_or_listed_as_local` in
`tests/cluster/test_standby_state.py`.
