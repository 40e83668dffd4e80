# A lone name after "password with" was lost

**Found by:** a model-written test of the changes since 0.5.0

**How it showed:** `Renaldo` did not find `She shared her password with Renaldo, who emptied the account`. In 0.5.0 it did.

**Cause:** The word was taken for the secret, which no lookup finds.

**Fix:** It is [masked and searchable](../masked-names.md).

**Cost:** A guess confirms a secret in that position.

**Test:** `tests/disclosure/test_ambiguous_values.py::test_word_that_is_a_secret_or_a_party_is_masked_and_found`
