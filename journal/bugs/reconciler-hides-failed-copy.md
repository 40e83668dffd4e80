# A reply could skip the anchor of a failed copy

**Found by:** a model's review of the code.

**How it showed:** Only in tests that force the order of the threads.

**Cause:** An append looked for the copy's error, which the reconciler's step on any file could have cleared by then. An empty append, which probes the log, could also use up a failure's one anchor before the copy lacked a record.

**Fix:** An append compares a count of failed sends, and an empty one counts no failure.

**Cost:** None.

**Test:** `test_failure_counts_although_a_step_of_the_reconciler_clears_its_error` and `test_empty_append_does_not_use_the_anchor_of_a_failure` in `tests/silo/test_release_copy.py`.
