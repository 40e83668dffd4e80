# A secret without a known label is quoted (open)

**Found by:** a model-written review of the masking rules.

**How it showed:** `curl -u user:password`, `Use 7316 to verify your login`, `CID 917`, `Pass - x`, `clave` and `NIP` leave the value visible.

**Cause:** The rules know none of these as a label.

**Fix:** The password of `curl -u` is masked. No rule was tried for the others, since each has an ordinary reading whose value must be found: a short code, a customer ID, a check's result, a bank key, a Polish tax ID.

**Cost:** None measured.

**Test:** `tests/disclosure/test_label_forms.py`, and `test_secret_without_a_known_label_is_masked` (expected to fail).
