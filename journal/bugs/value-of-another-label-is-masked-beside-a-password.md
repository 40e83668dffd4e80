# The value of another label was masked beside a password

**Found by:** `tests/importers/test_same_records.py`

**How it showed:** `the Branch was Eastgate, and the Password was ...` masked `Eastgate`.

**Cause:** The complement of a copula had no role among the [mentioned words](../remaining-leaks.md#mentioned-words).

**Fix:** It has one if the clause's whole subject is a shareable label.

**Cost:** One more expression for each unusual word in a sentence about a secret.

**Test:** `tests/disclosure/test_ambiguous_values.py::test_value_of_another_label_is_shown_beside_a_password`
