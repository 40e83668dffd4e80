"""A silo's connections to coordinators and enclaves."""
