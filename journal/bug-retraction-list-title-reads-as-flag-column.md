# A retraction list's title was read as a column of flags

**Found by:** an independent, model-written comparison of the readers with commit 98b0bd9.

**How it showed:** `Retraction request` above a column of row numbers refused the list, as did `Removal Reason Code` and `IsDeleted`.

**Cause:** The new check for excluded rows took any first row for a header, and any column with a `1` for flags.

**Fix:** A header has two cells, a column with a number above 1 has no flags, and a column such as `IsDeleted` excludes rows only if it is
set in another.

**Cost:** None measured.

**Test:** `test_other_column_excludes_no_row` and `test_title_of_a_list_is_no_flag_column` in `tests/importers/test_id_lists.py`.
