# A screening sent a remark in upper case

- **Found by:** An independent, model-written test of the screening's fixes.
- **Symptom:** `ANN LEE (UNDER INVESTIGATION)` reached every member whole.
- **Cause:** A note was recognized by its lower case or its past tense.
- **Fix:** Text after a full name is a remark if it has only English words and no company's, or a grammar word. It is cut off, and the cell is
  `rejected`.
- **Test:** `tests/screening/test_subject_list.py::test_remark_is_not_sent_in_any_letter_case`
