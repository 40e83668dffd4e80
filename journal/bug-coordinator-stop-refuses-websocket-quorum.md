# A coordinator's graceful stop refused questions if silos use WebSockets

**Found by:** an independent, model-written test of the routing fixes.

**How it showed:** With four silos, a quorum of three, three silos on WebSockets and the fourth paused by SIGSTOP, each SIGTERM of a coordinator refused 22 to 28 questions as `quorum_not_met`, at 25 questions a second.

**Cause:** The HTTP server's shutdown stops reading at once, but kept the tunnels open for another second. That second's batches lost those silos, and waited for the paused one until no time was left for a retry.

**Fix:** The coordinator closes its tunnels before that shutdown. Four stops then refused 0, 2, 0 and 2 questions.

**Still open:** A batch that is in flight or sent while a silo reconnects lacks that silo. If its quorum then depends on a paused silo, it waits until its deadline and is refused.
The aggregator would have to send the batch again on the new link, or end it so that the client retries. Neither was tried.

**Tests:** `tests/client/test_coordinator_stop.py`, and the expected failure in `tests/aggregator/test_reconnection.py`.
