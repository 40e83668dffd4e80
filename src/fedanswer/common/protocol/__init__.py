"""Wire and storage formats. Nothing in this package can decrypt."""
