"""A whole consortium under one administrator, for the demo, tests and benchmarks."""
