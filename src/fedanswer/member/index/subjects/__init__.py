"""The search for subjects: programs for the kernel, grades for its candidates, and their order."""
