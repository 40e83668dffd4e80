# An oversized request was refused as `overloaded`

**Found by:** `test_largest_body_of_each_operation`, once, at a load average near 150.

**How it showed:** `POST /api/v1/answers` returned 503 for a body that is invalid.

**Cause:** The client checks a call's limits only once it is admitted, and two long questions in the parser hold back all others. A query of 47,662 subjects took 0.35 CPU s to be refused. On a starved machine, the calls behind four of those were shed first.

**Fix:** The length of the text, of `subjects` and of both lists of silos is checked before the call waits.

**Cost:** Three comparisons for each call.

**Test:** `test_oversized_call_does_not_wait_for_a_busy_parser` in `tests/client/test_lifecycle.py`.
