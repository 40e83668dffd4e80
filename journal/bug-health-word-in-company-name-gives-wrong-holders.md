# A health term in a company's name was masked

**Found by:** an independent, model-written test of the importers, screening and gateway.

**How it showed:** `Premier Hospice Care LLC` was not found, and a question for it sent `Care LLC`, which matched other companies.

**Cause:** The company's own capitalized words counted as a person, which disabled the exception for organizations.

**Fix:** A term in a name with a legal form is shown, unless the sentence says that a person has the condition or is treated there. Without a legal form, it is shown for a party
of a payment, a question's subject or a whole cell.

**Cost:** A payment to such a company is quoted with its name, which may suggest a condition.

**Still open:** Elsewhere a facility's name stays masked, since `She goes to Moffitt Cancer Center` reveals a condition in the same form.

**Test:** `tests/disclosure/test_health_names.py`. Expected to fail: `test_facility_with_a_health_term_is_shown_outside_a_payment`.
