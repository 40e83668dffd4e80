"""Code that runs on a member's own machines and may hold that member's plaintext."""
