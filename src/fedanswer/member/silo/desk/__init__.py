"""A member's follow-up threads: their storage, their delivery, and the desk's API."""
