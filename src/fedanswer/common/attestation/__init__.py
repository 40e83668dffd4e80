"""Attestation documents: how an enclave obtains one, and how everyone else verifies it."""
