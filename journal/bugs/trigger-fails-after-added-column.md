# The manual's trigger failed every write after an ADD COLUMN

**Found by:** a model-written test of this release

**How it showed:** Once `notes` had a further column, its insertions and updates failed.

**Cause:** The trigger copied a row to `note_changes` by position.

**Fix:** It copies by name, and the manual says to alter both tables. A log of keys alone, joined with the table, would need no second statement, but would break the query of existing jobs.

**Cost:** Each logged row passes through JSON. The feed lacks a column that only `notes` has, and the next export supplies it.

**Test:** `test_feed_follows_changed_columns` in `tests/importers/test_postgresql.py`
