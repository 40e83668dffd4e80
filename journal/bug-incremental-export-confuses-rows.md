# Incremental exports of rows without an ID can lose a row or keep a redacted one

**Found by:** an independent, model-written test of the rows' identity, in process

**How it showed:** Of 860 generated sequences of exports, 60 left a redacted row's original searchable, 57 of them with incremental exports.
Another 45, all incremental, lost a row.

**Cause:** Rows with one label and time share a hash. A file with only a changed row of that hash reads the same whether it corrects a
stored row or adds one, and `[Withheld]` does not say which row it redacts. One sequence was traced; the others were not.

**Fix:** Open. An ID column avoids it.

**Failed attempts:** Withholding every row that shares a name with a marked one [erased a customer's other
calls](bug-marking-erases-customers-calls-in-other-files.md).

**Test:** `test_incremental_export_under_one_name_replaces_no_other_row` and
`test_incremental_export_of_a_redacted_row_withholds_its_original` in `tests/silo/test_row_versions.py` are expected to fail.
