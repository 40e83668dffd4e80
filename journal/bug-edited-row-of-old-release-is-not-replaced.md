# An edited row of 0.3.0 was kept beside its new version

**Found by:** an independent, model-written test of the upgrade.

**How it showed:** The same path was imported with another comment, and the replaced comment stayed quoted.

**Cause:** An edit is recognized by its path, which 0.3.0 did not store.

**Fix:** A row without a stored path is replaced, as in 0.3.0.

**Cost:** Open: a distinct row of another file, with the same first text column and date, replaces it too
(`test_row_of_another_file_replaces_no_row_of_an_earlier_release`, expected to fail).

**Test:** `test_edited_comment_replaces_a_row_of_an_earlier_release` in `tests/silo/test_record_identity.py`.
