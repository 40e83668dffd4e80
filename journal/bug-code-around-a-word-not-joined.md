# A code with a word between two long numbers is not joined (open)

**Found by:** earlier model-written reviews.

**How it showed:** `20260315IOREDHAS247385` misses `20260315 IOREDHAS 247385`.

**Cause:** A word of more than a few letters ends a run of groups.

**Fix:** None was attempted.

**Test:** `test_code_with_a_word_between_two_numbers_is_joined` in `tests/answering/test_known_issues.py`, which is expected to fail.
