# A repeated `request_id` is asked again after the gateway's profile is replaced (open)

- **Found by:** An independent, model-written test of the clients, as a lead.
- **Symptom:** The same body got a new answer, and was charged again.
- **Cause:** A request is stored only as a digest under a key of the profile.
- **Fix:** None.
- **Rejected:** An unkeyed digest of the `request_id`: programs may put a case reference in it, which the disk must not let anyone confirm.
- **Test:** `tests/gateway/test_casework.py::test_request_id_survives_a_new_profile`, which is expected to fail
