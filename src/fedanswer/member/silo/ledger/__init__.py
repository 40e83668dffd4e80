"""A silo's ledger: its entries, and their copies on its disk and at the stores."""
