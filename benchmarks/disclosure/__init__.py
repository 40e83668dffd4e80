"""Leak and over-withholding rates of the disclosure rules, and the fit of the topic model."""
