# A provider's other response replaced the signing keys

- **Found by:** An independent, model-written test of the clients.
- **Symptom:** After a 200 with a maintenance page or other JSON, valid tokens got 401 or 500.
- **Cause:** Authlib keeps any JSON as the keys or the metadata.
- **Fix:** Both are validated before they are kept, and an invalid one counts as an outage.
- **Test:** `tests/gateway/test_providers.py::test_invalid_provider_document_is_an_outage`
