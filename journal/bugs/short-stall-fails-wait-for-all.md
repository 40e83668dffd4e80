# A stall of one second failed a question that waited for a silent silo

**Found by:** the standby's `uplink` test, once, on an overloaded machine. That run kept no error, so this cause is the one that could be reproduced.

**How it showed:** The load's question was refused. Pausing all of the test's processes for 1 s repeats that, but only if the pause begins about 2.4 s after the question, with "No aggregator responded in time".
Pauses of 1 s that began at 0.3, 1.2 and 2.0 s did no harm.

**Cause:** A silo without its uplink is awaited for 2.5 s, which leaves 0.4 s until the client's deadline. The client's clock omitted a stall of its process, but only the part after the first 0.5 s.

**Fix:** The clock omits the whole of an isolated stall of over 0.25 s. Eight pauses of 0.3 to 3 s that began at 2.3 to 2.48 s then all ended with an answer.
If only the replicas stall over those last 0.4 s, the client still refuses at its deadline, as it must, and the test still fails.

**Cost:** A call lasts up to 0.5 s longer if its caller stalls once.

**Test:** `test_only_an_isolated_stall_of_the_event_loop_is_omitted` in `tests/client/test_calls.py`.
