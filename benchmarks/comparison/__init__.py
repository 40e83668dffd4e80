"""Compares, input by input, what two checkouts disclose, send, find and import."""
