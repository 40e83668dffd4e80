"""Benchmarks of one silo's collection, without the network or the enclaves."""
