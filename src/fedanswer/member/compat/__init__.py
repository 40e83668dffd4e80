"""Frozen: the IDs, keys and ledger entries that releases 0.1.0 to 0.4.0 stored."""
