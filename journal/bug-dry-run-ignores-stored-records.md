# Open: `--dry-run` does not predict a refused ID

**Found by:** the model that fixed `records_of_one_command_overwritten`, by reading the code.

**How it showed:** A dry run counts a row as valid, and the import then refuses it because its case ID is another stored record's.

**Cause:** A dry run reads only the files, and needs no running silo.

**Fix:** None yet.

**Cost:** The import reports the row, and loses nothing.

**Test:** `test_dry_run_reports_an_id_that_the_import_refuses` in `tests/importers/test_dry_run.py`, expected to fail.
