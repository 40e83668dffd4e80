# An overloaded client refused fetches

**Found by:** an independent, model-written test of the query path and the stores.

**How it showed:** With 1,200 questions a second on one CPU, 28 of 300 fetches were `overloaded`. With 512 readers of archived answers, most
were `unavailable`.

**Cause:** A fetch waited in the questions' window, and was shed with them. A store's full queue was reported as an outage.

**Fix:** Fetches have only their own 256 slots. A full archive queue is `overloaded`. A fetch that is `overloaded`, or that times out while
the client's other fetches succeed, is repeated with a growing delay.

**Cost:** In overload, a fetch can take a minute instead of failing in 3 s.

**Test:** `test_fetch_takes_no_slot_of_a_full_window` in `tests/client/test_calls.py`, and
`test_fetch_is_repeated_only_for_a_lack_of_capacity` in `tests/client/test_lifecycle.py`.
