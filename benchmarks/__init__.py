"""Benchmarks and fault campaigns. Run each from the repository root with `python -m`."""
