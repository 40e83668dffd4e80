# Open: a long number that forms a card by chance is not found

**Found by:** independent, model-written reviews of the disclosure rules, and again a model-written test on a cluster.

**How it showed:** In `We saw 453914880343 again at stand 6467`, the two numbers are a valid card. Both are masked, and the answer does not
say so.

**Cause:** Only a charged lookup may reach a part of a possible card, and a number of 10 to 12 digits is not charged.

**Fix:** Only in part: a year, a code with letters and a password's digits no longer complete a card. An exact term for the long part would
confirm a real card in about a million free guesses. Charging every telephone number, or a notice for each, would affect most questions.

**Test:** Expected to fail: `test_long_number_that_forms_a_card_by_chance_is_found` in `tests/disclosure/test_known_issues.py`.
