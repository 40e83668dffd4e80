"""Proposing, reviewing and signing policies. Parties exchange only public files."""
