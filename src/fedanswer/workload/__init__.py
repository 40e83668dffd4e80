"""Seeded corpora and questions with known answers, a load generator and promise checkers."""
