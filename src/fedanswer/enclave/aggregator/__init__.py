"""The enclave that authenticates, fans out, answers and saves. It has no durable state."""
