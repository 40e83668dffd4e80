# Open: an edit removes all that links a row without an ID to its version

**Found by:** two independent, model-written tests of record identity, in process.

**How it showed:** A one-sentence `Call logged` row without a name or identifier was retracted, and returned with a corrected amount. A row whose account was
corrected as it was marked, in an export that also had a new row, left its earlier version searchable.

**Cause:** The edited row shares only a template's words with its version, as a new row does.

**Fix:** None. The same bytes are an ordinary export that omits one row and adds another, so a rule would skip or withhold distinct records of every such table. An ID column avoids it.

**Test:** `test_retracted_row_without_a_party_stays_blocked_with_another_amount` and `test_marking_leaves_no_version_with_an_account_that_it_corrects` in `tests/silo/test_row_versions.py`, expected to fail.
