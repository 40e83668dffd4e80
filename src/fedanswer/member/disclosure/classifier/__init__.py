"""Splits a text into sentences and scores each one. It is a native package (`member.native`)."""
