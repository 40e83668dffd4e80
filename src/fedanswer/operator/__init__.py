"""Code that the untrusted operator runs outside the enclaves. It holds only ciphertext."""
