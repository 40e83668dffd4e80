# Open: a marked row without an identifier replaces another file's

**Found by:** a second independent, model-written test of the fixes of record identity.

**How it showed:** A restricted `Call logged` row replaced a distinct one with the same time, with exit code 0. So did 0.3.0.

**Cause:** A marked row replaces one with its hash unless both have identifiers, and other ones.

**Fix:** None. The same bytes may be that row with its account redacted, and keeping both would then leave restricted text quoted.

**Test:** `test_marked_row_without_an_identifier_replaces_no_row_of_another_file` in `tests/silo/test_record_identity.py`, expected to fail.
