"""The compiled search for subjects: conditions, candidates, their grades and their order."""
