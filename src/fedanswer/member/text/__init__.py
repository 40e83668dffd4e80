"""The analyzer that import and query planning share. docs/matching.md states its rules."""
