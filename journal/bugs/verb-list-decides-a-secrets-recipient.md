# A list of verbs confirmed a secret, and lost a recipient

**Found by:** a model-written test of the changes since 0.5.0

**How it showed:** Asking for the name confirmed `Code word given: Yes - Marla Quist` and `Her passphrase is Flowers for Emily Rose`, and missed `Password: sold to Devon Akers`. Release 0.5.0 had only the miss.

**Cause:** One list of verbs decided both forms, and it had verbs of authentication. Any name after `for`, `by` or `with` was searchable.

**Fix:** After `to` or `from`, any past verb or reply introduces a party, except those that assign a value. A bare name after `Yes` is one only in a clause about who else has the secret. A passphrase or an answer includes its prepositions, unless it is a remark.

**Cost:** `Security answer: Rufus for Ann Lee` loses its holder, as in 0.5.0. `Code word: Tea with Emily Rose` [is still confirmed](../remaining-leaks.md#what-failed).

**Test:** `tests/disclosure/test_ambiguous_values.py::test_name_that_is_the_secret_is_not_searchable`, `::test_recipient_of_a_secret_is_found`
