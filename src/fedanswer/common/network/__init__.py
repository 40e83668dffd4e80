"""Attested, encrypted links from silos and enclaves to enclaves."""
