# A call was charged twice after a resend overtook its original

**Found by:** a model-written test of this release, with 264 silos.

**How it showed:** a call whose first batch was hedged was charged again at its fourth search, although three repeats are free. 0.5.0 does not hedge.

**Cause:** only a section that is marked as resent was exempt. When that one came first, it paid, and the paused leaf's original counted as a repeat.

**Fix:** a payment remembers its section, and the original with the same batch key is exempt too.

**Cost:** none for a call with one attempt.

**Test:** `tests/silo/test_repeated_batch.py::test_original_that_its_resend_overtook_is_no_further_attempt`.
