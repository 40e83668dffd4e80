# A sign-in ended an Entra ID user's revocation

- **Found by:** An independent, model-written test of the guards.
- **Symptom:** A person who had used only the API was revoked, signed in to the console once, and could ask again with the same token.
- **Cause:** Entra's `sub` differs per application. The first sign-in maps the token to the console's ID, and the revoked ID was forgotten.
- **Fix:** The table `person_ids` keeps every ID of a directory user. Each request and each check of a watch asks the enclave about the person's other
  IDs. An ID from before format 4 is recognized by its row in `people` when its token is next sent.
- **Rejected:** Keeping the first ID for good: after a lost data directory, one API call would replace a revoked console ID, and a change of
  `person_id_claim` would have no effect.
- **Cost:** One more round trip for each request of a person with two IDs.
- **Test:** `tests/gateway/test_providers.py::test_entra_revocation_covers_both_ids`
