"""Code that runs inside enclaves and is covered by the measurement."""
