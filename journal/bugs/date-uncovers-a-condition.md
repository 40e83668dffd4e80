# A date or a telephone after a condition uncovered it

**Found by:** a model-written test of the changes since 0.5.0

**How it showed:** `Medical condition: recovering from a hysterectomy on 03-14-2025` was quoted from `from` on. No release had this bug.

**Cause:** The mask [ended at the preposition](condition-masks-an-account.md) before any long number, whatever words lay between.

**Fix:** It ends before the number's own label and function words.

**Cost:** None measured.

**Test:** `tests/disclosure/test_ambiguous_values.py::test_value_after_a_condition_does_not_uncover_it`
