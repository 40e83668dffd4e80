# A standby that the policy's minimum link version excluded was in sync

**Found by:** a model-written test of the upgrade from 0.5.0.

**How it showed:** After `--minimum-link-version 8`, `standby-status` and `doctor` exited with 0 beside a standby of 0.5.0, which could reach no store. `switch-over` hung.

**Cause:** A standby reviews its own readiness, and one of 0.5.0 has no review.

**Fix:** The active process compares the standby's link version with the policy at each review. Both commands then fail, and `switch-over` refuses. The old process still reports itself as in sync.

**Cost:** None.

**Test:** `test_standby_that_the_policy_excludes_is_not_in_sync` in `tests/silo/test_standby_catch_up.py`.
