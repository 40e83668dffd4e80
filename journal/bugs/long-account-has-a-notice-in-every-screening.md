# A screening reported every long account as not searched, and free lookups read a spaced number by groups

**Found by:** a model-written test of the changes since 0.5.0

**How it showed:** A default screening of 401 accounts of 13 or more digits had 401 `not_searched` rows. Whoever knew 8 digits of an unlabelled `7731 0045 9921 7316` found the rest with 2 × 10^4 free lookups, instead of 10^8. No release had these bugs.

**Cause:** The [fix for regrouped accounts](regrouped-account-is-missed.md) made such an account an optional lookup, and gave a spaced number free terms for its parts.

**Fix:** A query that omits masked values looks such an account up for free, without a notice. The terms of the parts need a charge, which an account with spaces pays ([the design](../regrouped-accounts.md#two-costs-that-were-taken-back)).

**Cost:** A default screening misses a regrouped account, and so does an account of 10 to 12 digits without spaces, both as in 0.5.0. A question's spaced account spends a lookup.

**Test:** `tests/screening/test_screening.py::test_long_or_spaced_account_spends_a_lookup_only_on_request_and_has_no_row`, `tests/answering/test_adjacent_groups.py::test_free_lookup_confirms_a_spaced_number_only_whole`
