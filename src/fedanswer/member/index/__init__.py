"""The analysis of documents, the format of their index, and its search."""
