# An archived file reverted its successor's restriction (partly open)

**Found by:** an independent, model-written test of [the rule for repeated files](upgrade-repetitions.md).

**How it showed:** A nightly job imported one path, and moved the file away. Repeating an older night's file lifted a later restriction.

**Cause:** Every file of a path had the rank of its last import, and a file under an unknown name counted as new.

**Fix:** A row that the ledger lists replaces no version of its path that arrived after the file was modified, under any name of the file. A moved file also
lifts no marking. Under an unknown name, a row that the ledger does not list still replaces by ID, since nothing tells it from a pending correction:
`test_new_reading_under_an_unknown_name_keeps_later_versions` is expected to fail.

**Test:** `test_archived_file_keeps_the_versions_of_its_successor` in `tests/silo/test_upgrade_repetitions.py`.
