# A masked ordinary word was missed as a name

**Found by:** a model-written test of the changes since 0.5.0

**How it showed:** The name `Stripe` did not find `He logged in and paid Stripe on Monday`, without a notice: 16 of 192 such sentences. In unquoted text, an identifier missed 10 of 166 words that were newly masked in real complaints.

**Cause:** Only the check of a quoted identifier or phrase restored the [mentioned words](../remaining-leaks.md#mentioned-words) that a query supplies.

**Fix:** Every check but that of a prefix is repeated on the restored sentence.

**Cost:** A second check of a sentence with a masked name, if the first fails. It was not timed.

**Test:** `tests/disclosure/test_ambiguous_values.py::test_mentioned_ordinary_word_is_found_as_a_name`, `::test_mentioned_word_in_unquoted_text_is_found_as_an_identifier`
