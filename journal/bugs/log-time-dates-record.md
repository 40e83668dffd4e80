# A feed's log time dated its records

**Found by:** a model-written test of this release

**How it showed:** After the PostgreSQL feed of the manual, a record of 2024 was cited with the current month, watches reported false edits, and a current export could not restore a lost disk. A load partition `dt` did the same. The feed of a table without a text column was rejected.

**Cause:** Every heading of time words was a candidate for the inferred date, also one of the envelope.

**Fix:** In a change table, `logged_at` and a generic time that directly follows the operation (`ts`, `event_time`) belong to the envelope. A bare `dt` dates nothing, and a bare `ts` ranks last.
Ignoring such names in every input lost, because an export may be dated only by its `Logged At`. Ignoring all of them in events lost, because the feed would then erase the date of the export.

**Cost:** A log time elsewhere in the row under another name still needs `--column created_at=`. A column `timestamp` stays `created_at`, since stored IDs depend on it.

**Test:** `tests/importers/test_envelopes.py`, `test_feed_stores_what_the_export_does` in `tests/importers/test_postgresql.py`
