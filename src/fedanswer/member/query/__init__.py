"""Turns a question into a typed query at the asker's member (docs/questions.md)."""

from fedanswer.member.query.parsing import (
    check_purpose,
    list_candidates,
    parse_question,
    prepare_query,
    redact_query,
)

__all__ = ["check_purpose", "list_candidates", "parse_question", "prepare_query", "redact_query"]
