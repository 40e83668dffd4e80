"""The one scanner of values and labels. It is a native package (`fedanswer.member.native`).

A function named `match_*` returns the end of what it finds at `start`, or else 0. One named
`skip_*` returns the end of what may be empty. Every rule reads a bounded span, or else consumes
what it has read, so the time is linear in the text.
"""
