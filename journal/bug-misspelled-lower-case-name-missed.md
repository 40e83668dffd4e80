# A misspelled name of ordinary lower-case words is missed (open)

**Found by:** earlier model-written reviews.

**How it showed:** `Blue Harbor Trading` misses `blue harbr trading`.

**Cause:** Nothing marks those words as a mention, so they are searched only as an exact phrase.

**Fix:** None was attempted.

**Test:** `test_misspelled_name_of_ordinary_lower_case_words_is_listed` in `tests/answering/test_known_issues.py`, which is expected to fail.
