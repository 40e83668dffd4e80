"""Private keys and encryption. The coordinator must not import this package."""
