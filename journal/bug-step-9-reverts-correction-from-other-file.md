# A repeated file reverted another file's correction (partly open)

**Found by:** an independent, model-written test of the fixes of record identity.

**How it showed:** An earlier release had imported both files in one command, or the repeated directory had received a new file.

**Cause:** All versions of a command counted as each file's own. An import also has only its newest file's time.

**Fix:** A command's versions are an import's own only if it has all the command's paths. A directory with a newer file is still an ordinary import:
that needs a time for each document.

**Test:** `test_first_repetition_keeps_later_versions` in `tests/silo/test_upgrade_repetitions.py`.
`test_directory_with_a_new_file_keeps_later_versions` is expected to fail.
