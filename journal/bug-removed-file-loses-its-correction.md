# A repeated directory reverts the correction of a file that has left it (partly open)

**Found by:** a model-written review of [the rule for repeated files](upgrade-repetitions.md).

**How it showed:** An earlier release imported a directory twice, the second time with a correction. The correction's file is removed, and the
directory is imported after the upgrade. An older row that the ledger does not list replaces the correction.

**Cause:** The ledger names the directory, and not the file, so the stored version may be that row's earlier reading.

**Fix:** A version that arrived after the older file's unchanged rows is kept. That needs such a row in the same batch, and an arrival time, which
releases before 0.3.0 lack. Without them, the ledger is the same for a correction and for an earlier reading. Keeping both would stop a directory's
import from storing what the earlier release skipped.

**Test:** `test_correction_of_a_removed_file_is_kept` in `tests/silo/test_upgrade_repetitions.py`. Its case `all_rows_differ` is expected to fail.
