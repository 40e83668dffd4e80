"""Requests between members about cited records (docs/follow-up.md)."""
