# An unlabelled account that a record divided differently was missed without a notice

**Found by:** a model-written test of 0.5.0

**How it showed:** `80553971569380` did not find `805539 71569380`, and `7731 0045 9921` did not find `7731 0045 9921 7316`.

**Cause:** The first needs a charged lookup, and typed accounts were exempt from it. The second was one value, with only the terms of the whole.

**Fix:** An account of 13 or more digits is an optional lookup, and a spaced number is also indexed without its first or last group. Both give a possible match ([the design](../regrouped-accounts.md)).

**Cost:** Such accounts spend lookups, and have the notice of masked values once half of the budget is used. [Two further costs](long-account-has-a-notice-in-every-screening.md) were taken back.

**Test:** `tests/answering/test_adjacent_groups.py::test_long_account_is_found_however_a_record_divides_it_in_two`, `::test_spaced_account_beside_a_further_group_is_a_possible_match`
