"""The local administration API, on a Unix socket that only the silo's user can open."""
