# A failed read of a trust file was reported as corruption

**Found by:** an independent, model-written test of the silo

**How it showed:** With one free descriptor, a top-up ended the silo with `corrupt_trust_file`, whose advice was to delete the intact
high-water mark.

**Cause:** Every error of the read counted as damage.

**Fix:** An `OSError` is `unavailable`, which a top-up and the controls' poll repeat.

**Cost:** Nothing on the path of a question changed.

**Test:** `tests/silo/test_control_merging.py::test_failed_read_of_a_trust_file_is_no_corruption`
