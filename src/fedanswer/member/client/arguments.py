"""Validates a caller's arguments, and builds the operation that `ask` sends."""

import gc
import os
import sys
import threading
from collections.abc import Sized
from datetime import date
from functools import cache, lru_cache
from typing import Any, TypeVar

import msgspec

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.credentials import InvestigatorName
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import MAX_MEMBERS
from fedanswer.common.protocol.query import MAX_QUESTION_LENGTH, MAX_SUBJECTS, Query, validate_query
from fedanswer.common.protocol.requests import DEFAULT_PURPOSE, SUBJECTS_PER_COST_UNIT, Ask
from fedanswer.common.selection import Selection

T = TypeVar("T")

CHARACTERS_PER_COST_UNIT = 400
# About four times the blocks of a process with only a client. In a larger heap, the client's
# objects are too few to trigger a full collection.
MAX_COLLECTED_BLOCK_COUNT = 1_200_000

_loading_locks: dict[int, threading.Lock] = {}  # By process ID, since a child may inherit one held.

_WARM_UP_QUESTIONS = (
    "Has anyone seen Jos\u00e9 Mu\u00f1oz, Kestrel Freight or account 12345678 since March?",
    "Any romance scam logins from 203.0.113.0/24, or 12 Elm St, Reno, or a@mail.example?",
    "Our customer Ann Lee, born 2/17/1984, SSN 219-09-9999, was told by a caller that her card "
    "ending in 4417 and her PIN 1234 were stolen. On 3 May she wired $9,512.44 to tunde oyelaran, "
    "phone 415-555-0134. We filed a SAR. Who has seen him?",
)


def validate_argument(parameter: str, value: object, expected_type: type[T] | Any) -> T:
    """Return `value` as `expected_type`, or refuse it. The fields of a struct are checked too."""
    try:
        converted: T = msgspec.convert(
            msgspec.to_builtins(value, builtin_types=[bytes]), expected_type
        )
        encode_message(converted)  # Rejects lone surrogates.
    except (msgspec.ValidationError, OverflowError, TypeError, UnicodeError) as error:
        raise RefusalError("invalid_request", f"Invalid {parameter}: {error}") from None
    return converted


def _convert_investigator(name: object) -> str:
    return validate_argument("investigator", name, InvestigatorName)


_convert_known_investigator = lru_cache(maxsize=4096)(_convert_investigator)


def validate_investigator(name: object) -> str:
    """msgspec compiles the constraints in each conversion, so valid names are cached."""
    return _convert_known_investigator(name) if type(name) is str else _convert_investigator(name)


def validate_lengths(question: object, **silo_lists: object) -> None:
    """Refuse what is too long at once, since a wait for the parser can end as `overloaded`."""
    if isinstance(question, Query) and isinstance(question.subjects, Sized):
        if len(question.subjects) > MAX_SUBJECTS:
            validate_query(Query(subjects=question.subjects))
    elif isinstance(question, str) and len(question) > MAX_QUESTION_LENGTH:
        prepare_ask(question)
    if any(isinstance(names, list) and len(names) > MAX_MEMBERS for names in silo_lists.values()):
        validate_argument("ask", {"query": {}, **silo_lists}, Ask)


def estimate_cost(question: object) -> int:
    """Return the work of `question` in short questions, before it is validated or parsed."""
    if isinstance(question, Query) and isinstance(question.subjects, Sized):
        return max(len(question.subjects) // SUBJECTS_PER_COST_UNIT, 1)
    return 1 + (len(question) // CHARACTERS_PER_COST_UNIT if isinstance(question, str) else 0)


def measure_question(question: object) -> int:
    """Return the length of `question`, or 0 if it is so invalid that it is refused at once."""
    if not isinstance(question, Query):
        return len(question) if isinstance(question, str) else 0
    try:
        return len(encode_message(question))
    except (TypeError, UnicodeError, OverflowError):
        return 0


def create_ask(question: str | Query, **options: Any) -> Ask:
    """Return exactly what is sent for `question`: `prepare_ask` without the private text."""
    from fedanswer.member.query import redact_query

    ask = prepare_ask(question, **options)
    query = redact_query(ask.query, is_parsed=isinstance(question, str))
    return msgspec.structs.replace(ask, query=query)


def prepare_ask(
    question: str | Query,
    *,
    since: date | None = None,
    until: date | None = None,
    select: Selection | None = None,
    default_select: Selection | None = None,
    **options: object,
) -> Ask:
    """Return the request that a preview shows. `options` are the other fields of `Ask`."""
    # Imported on demand, because `fetch` needs no parser.
    from fedanswer.member.query import check_purpose, prepare_query

    question = validate_argument(
        "question", question, Query if isinstance(question, Query) else str
    )
    if since is not None or until is not None:
        since, until = validate_argument("since or until", [since, until], list[date | None])
    ask: Ask = validate_argument("ask", {"query": {}, **options}, Ask)
    query = prepare_query(question, since, until, select=select, default_select=default_select)
    if ask.purpose != DEFAULT_PURPOSE:
        check_purpose(ask.purpose, query)
    return msgspec.structs.replace(ask, query=query)


@cache
def load_parser() -> None:
    """Load the parser's tables and expressions, which would stall the first concurrent calls."""
    create_ask(_WARM_UP_QUESTIONS[0])


@cache
def load_all_parser_tables() -> None:
    """Also load what a single command seldom needs: machine code, and rarer questions' tables."""
    from fedanswer.member.disclosure import split_sentences
    from fedanswer.member.native.library import MAX_INTERPRETED_CHARACTERS
    from fedanswer.member.text.scanning import scan_text

    for read_text in (split_sentences, scan_text):
        read_text(" " * (MAX_INTERPRETED_CHARACTERS + 1))  # This length loads the machine code.
    for question in _WARM_UP_QUESTIONS:
        create_ask(question, select="all")
    load_parser()
    _run_pending_collection()


def load_parser_tables_once() -> None:
    """Call `load_all_parser_tables`, which `cache` alone lets every concurrent thread run."""
    with _loading_locks.setdefault(os.getpid(), threading.Lock()):
        load_all_parser_tables()


@cache
def _run_pending_collection() -> None:
    """Run the full collection that loading has made due, which would otherwise pause the calls."""
    if gc.isenabled() and sys.getallocatedblocks() < MAX_COLLECTED_BLOCK_COUNT:
        gc.collect()
