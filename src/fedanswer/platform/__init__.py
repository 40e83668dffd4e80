"""Simulated enclave hardware: it measures, launches and isolates enclaves and signs evidence."""
