# Revoking an Entra ID user's API ID of 0.3.0 leaves their console access (open)

- **Found by:** An independent, model-written test of the console's fixes.
- **Symptom:** After the upgrade, the person could still ask in the console, until they sent an access token.
- **Cause:** Release 0.3.0 did not store which directory user an access token's `sub` belongs to, and an ID token does not have that `sub`.
- **Fix:** None is possible from the stored data. The administrator revokes both IDs.
- **Test:** `tests/gateway/test_providers.py::test_entra_api_id_of_release_0_3_0_is_linked_at_sign_in`, which is expected to fail
