# A revoked person cannot be readmitted at the gateway (open)

**Found by:** an independent, model-written test of single sign-on.

**How it showed:** After the member guide's step, the console and the API still gave `credential_revoked`.

**Cause:** A revocation covers every credential for any investigator, whatever its date, so that renewing the gateway's profile readmits
nobody.

**Fix:** None. Readmission needs a new kind of signed statement, which no release has. The guides wrongly promised it, and now say that it
takes a personal profile or a new ID.

**Cost:** None.

**Test:** `test_gateway_serves_a_person_who_has_a_newer_profile` is expected to fail.
