# The confirmation that a dry run asked for released a possible copy

**Found by:** a model-written test of the unreleased [possible copies](../possible-copies.md)

**How it showed:** A dry run asked for `--confirm-new-rows` because of another row, and named no copy. The confirmed import made the retracted text searchable.

**Cause:** Only a real import noted that the next confirmation answers another question.

**Fix:** An import whose new rows need the confirmation releases no copy. One that asks for it names its copies too, also in a dry run.

**Cost:** A confirmed import also counts its vanished records.

**Test:** `tests/ingest/test_distinct_rows.py::test_confirmation_of_new_rows_releases_no_possible_copy`
