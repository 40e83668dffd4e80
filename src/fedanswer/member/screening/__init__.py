"""Screening of a list of subjects, as ordinary queries. See docs/screening.md."""
