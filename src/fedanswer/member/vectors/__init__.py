"""Static word vectors, with which a silo compares its passages with a pattern."""
