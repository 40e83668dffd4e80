"""A member's silo: it searches its own documents and enforces its own rules on every release."""
