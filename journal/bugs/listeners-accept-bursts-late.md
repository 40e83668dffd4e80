# A gateway, and a coordinator with few descriptors, accepted a burst of connections late

**Found by:** a model-written test of the coordinator's listener, and by reading.

**How it showed:** With a limit of 256 descriptors, 900 connections at once made a coordinator log `accept_failed` and accept 0.9 s late. The gateway accepted one connection in each iteration of its event loop.

**Cause:** A full pool closes a connection several iterations after its successor was accepted, so batches of 64 used up the descriptors, and each failure waited 0.2 s. The gateway used uvloop's own server.

**Fix:** Both share one listener, whose batch is a tenth of the spare descriptors, and at most 64.

**Cost:** A coordinator with a limit of 1,024 accepts 51 connections in an iteration. The gateway accepts 12.

**Test:** `test_burst_leaves_descriptors_under_a_low_limit` and `test_backlog_needs_fewer_iterations_than_connections` in `tests/client/test_coordinator_backlog.py`.
