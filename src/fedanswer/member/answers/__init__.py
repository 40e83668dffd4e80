"""Turns a saved record into the answer that a client sees, for every record format."""
