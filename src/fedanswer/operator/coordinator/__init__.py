"""The untrusted entry point of clients. It holds no key and relays only ciphertext."""
