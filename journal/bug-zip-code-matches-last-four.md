# A ZIP code matches a question for last four digits (open)

**Found by:** earlier model-written reviews.

**How it showed:** `Tampa, FL 38170` matches `account ending in 8170`.

**Cause:** The scanner indexes the last four digits of every number, before addresses are read.

**Fix:** None was attempted.

**Test:** `test_zip_code_is_not_the_end_of_an_account` in `tests/answering/test_known_issues.py`, which is expected to fail.
