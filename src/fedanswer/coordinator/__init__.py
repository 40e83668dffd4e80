"""The untrusted front door. It holds no key and relays only ciphertext."""
