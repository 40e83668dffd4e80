"""Compiled code that finds mentions of names at import, and compares them with an asked name."""
