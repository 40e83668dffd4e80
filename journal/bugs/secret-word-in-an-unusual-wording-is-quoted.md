# A secret word was quoted unless a rule listed its wording

**Found by:** a model-written test of 0.5.0

**How it showed:** `The password turned out to be Hazelnut` and `He just says Bluebird to get past the check` were quoted. So were 41 of 45 new sentences with a label.

**Cause:** Only the positions that a rule listed could hold a secret.

**Fix:** In a sentence about a secret or about signing in, each unusual word without a role in its clause is masked and searchable ([the design](../remaining-leaks.md#mentioned-words)). Phrases and code words are now compared with such masked words too.

**Cost:** A lone name or brand in such a sentence is shown only to an asker who supplies it: 2 words of 25,090 in notes. [The design](../remaining-leaks.md#mentioned-words) has the time.

**Test:** `tests/disclosure/test_ambiguous_values.py::test_labelled_case_has_its_result`, `::test_mentioned_word_is_masked_and_found_only_as_written`, `::test_date_is_masked_only_where_it_is_entered_to_get_access`
