# A job of retractions kept a snapshot from committing, and blocked every other import

**Found by:** a model-written test of the [snapshot's transaction](../snapshot-transaction.md)

**How it showed:** One row of a snapshot of 400,000 was retracted during its analysis, and a job retracted about eight other IDs a second. The snapshot did not commit until the job ended. A feed of another source had then waited for 35 s.

**Cause:** Each retraction made the blocked row a conflict again, as does a retraction of any staged row. Planning it and combining the versions took longer than the job's interval, and other imports wait during those rounds.

**Fix:** After two failed commits, a client's new retraction waits for the next one. An import's own retractions pass, because the transaction's plans cause some.
Committing without the matching rows lost, because the transaction's check also matches rows that a plan lets pass.

**Cost:** Such a retraction waits for about two rounds and the commit.

**Test:** `tests/ingest/test_transaction.py::test_job_that_keeps_retracting_its_records_waits_for_the_commit`
