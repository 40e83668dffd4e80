"""The untrusted side of archiving: two copies of each encrypted answer segment."""
