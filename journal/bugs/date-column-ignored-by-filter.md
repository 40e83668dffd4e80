# A date filter missed the rows of a table with `Alert Date`

**Found by:** a model-written test of 0.5.0

**How it showed:** With `Alert Date`, `Opened` or `Date Reported` as its only date, a holder was not listed for `since March 2026`.

**Cause:** `created_at` came from a list of whole headings.

**Fix:** Without `created_at`, a heading that has only words for a time, a record or its recording gives `Document.inferred_date`. An unreadable value gives a notice, and rejects no row.

**Rejected:** More headings for `created_at`. That date is a part of a row's ID and of its retraction keys, so retracted rows would have returned, and tables with `03/04/2026` would have failed.

**Cost:** Stored rows need another import.

**Test:** `tests/answering/test_grades.py`
