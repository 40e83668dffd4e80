"""Sources, and what an import changes in a collection. See journal/sources.md."""
