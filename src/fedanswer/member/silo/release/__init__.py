"""The path from a batch to its reply: checks, budgets and the release log."""
