# A silo whose release log was too slow for any answer stayed ready

**Found by:** a model-written load with disk faults. Release 0.5.0 has it too.

**How it showed:** With 3 s for each sync, the member timed out in every answer. `/healthz` returned 200, and its standby never took over.

**Cause:** The status measured only searches, and a handover needed one write of over 5 s. Replies that waited for an anchor, which an unwritable `trust/` prevented, did not show either.

**Fix:** The status names `disk` after three consecutive appends of over 2 s, or while one is 5 s past its batch's deadline, and a pair hands over for that cause. Overlapping appends count once, so a pause of the process blocks nothing.
The upkeep repeats an empty append until one is fast, so an idle silo becomes ready again. A failed anchor that holds replies is named as `ledger`.

**Cost:** One more clock reading for each append. With 3 s syncs, the standby answered the third question, 14 s after the fault began. With 8 s syncs, a single silo's `/healthz` returned 503 after 19 s (one run each).

**Test:** `tests/silo/test_slow_disk.py`, and `test_silo_that_cannot_reserve_releases_is_not_ready` in `tests/silo/test_readiness.py`.
