# After a remark, a secret was quoted and an account was withheld

**Found by:** a model-written test of the changes since 0.5.0

**How it showed:** After a withheld request for a code word, `No problem. It's Juniper.` was quoted, and `Okay. Account 7731004599 was emptied.` was withheld, which 0.5.0 kept.
After a shown request, `Sure thing. It's Magnolia.` was quoted.

**Cause:** Only a list of hesitations and the sentence's length decided.

**Fix:** After any first sentence of the reply, one word or `It's` and one word is withheld or masked. A sentence that only reports on an account is kept.

**Cost:** A lone name in that position is withheld with the request. An account in a short reply with other words (`Account 7731004599, Juniper`) still is.

**Test:** `tests/disclosure/test_ambiguous_values.py::test_secret_after_a_withheld_prompt_and_a_hesitation_is_withheld`, `::test_account_after_a_withheld_prompt_and_a_hesitation_is_found`
