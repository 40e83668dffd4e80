"""Seeded simulation of the production store, ledger and quota code."""
