# Open: an unlabelled tax ID that is a valid routing number is quoted

**Found by:** independent, model-written reviews of the disclosure rules, and again a model-written test on a cluster.

**How it showed:** Nine unlabelled digits with a routing number's prefix, checksum and a field of zeros are shown.

**Cause:** No SSN has such a field, but an EIN may, and nothing in the text tells it from a routing number.

**Fix:** None. Masking them would hide the unlabelled routing numbers of many large banks.

**Test:** Expected to fail: `test_unlabelled_tax_id_with_the_checksum_of_a_routing_number_is_masked` in
`tests/disclosure/test_known_issues.py`.
