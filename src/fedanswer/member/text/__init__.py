"""Words, values and their index terms. Documents and queries share these modules."""
