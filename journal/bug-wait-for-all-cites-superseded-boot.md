# A first answer cited a superseded boot's retracted document

**Found by:** an independent, model-written test of the query path and the stores.

**How it showed:** A paused primary resumed during a `wait_for_all` call, after its standby had acknowledged a retraction. The answer
counted the primary.

**Cause:** Only second answers read the fences again.

**Fix:** Any answer that is composed later than the grace period reads them again.

**Cost:** One round trip to the stores for a batch that takes over 250 ms.

**Test:** `test_late_first_answer_omits_a_silo_that_was_superseded_during_its_wait` in `tests/aggregator/test_fanout.py`.
