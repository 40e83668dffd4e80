# A question about the asker's own case sent its only name

**Found by:** a model-written test of 0.5.0

**How it showed:** `Has anyone seen the caller who phoned Opal Lindgren?` sent the victim to every member without a selection, as did 29 of 35 such questions.

**Cause:** A question with one name was direct unless a word such as `our` preceded it.

**Fix:** A name after a definite description or a comparison requires a selection ([the design](../remaining-leaks.md#questions-with-one-name)).

**Cost:** 3 of 35 direct questions that were written to resemble these now need a selection, and none of the benchmarks' 1,383.

**Test:** `tests/query/test_unselected_names.py::test_short_question_sends_no_own_party_without_a_selection`
