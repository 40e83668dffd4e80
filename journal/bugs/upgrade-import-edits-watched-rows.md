# The import after an upgrade made watches report unedited rows

**Found by:** a model-run upgrade of a deployment of 0.5.0

**How it showed:** After the changelog's snapshot, every watch of a row with a birth date, a city or an alert date had `edited_citations` and posted a webhook.

**Cause:** Release 0.5.0 ignored those columns. A row that gains them discloses more, so it arrived anew.

**Fix:** Such a row keeps its arrival time, as it does when the index is rebuilt. That holds in a source's first snapshot after the upgrade, and for an input that was written before 0.5.0 last imported into the source.
If the row's text differs too, both versions are analyzed without those columns, so that a withheld edit causes no arrival (P7).

Keeping the time in every import lost, because a stored row does not show which release read it: a birth date that a feed supplies later would never be reported.
An arrival without the flag `is_edited` lost, because a watch would take an old row that it had not shown for a new one.

**Cost:** A watch does not report a better grade that only those columns give. A newer file that is no snapshot still edits such rows once, and so does a file whose boxes or struck text are corrected, since its excerpt changes.
A snapshot of 10,000 such rows took 310 to 511 µs a row, against 456 to 457 without the rule (three runs each, a busy machine). Each row whose text differs is analyzed twice more, in the planning thread, which was not timed.

**Test:** `tests/ingest/test_rereading.py::test_snapshot_that_adds_columns_edits_no_row` and the three after it
