"""Cited answers from many banks' private documents, merged only inside attested enclaves."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from fedanswer.common.errors import FedanswerError, RefusalError
    from fedanswer.common.protocol.answer import Answer
    from fedanswer.common.protocol.query import NotSearched, Part, Query, Subject
    from fedanswer.common.selection import Candidate, SelectionRequiredError
    from fedanswer.member.answers.party_filter import PartyFilter
    from fedanswer.member.client.asynchronous import AsyncClient
    from fedanswer.member.client.blocking import Client
    from fedanswer.member.follow_up.client import Desk
    from fedanswer.member.query import parse_question
    from fedanswer.member.silo.admin.client import AsyncSiloAdmin, SiloAdmin

__all__ = [
    "Answer",
    "AsyncClient",
    "AsyncSiloAdmin",
    "Candidate",
    "Client",
    "Desk",
    "FedanswerError",
    "NotSearched",
    "Part",
    "PartyFilter",
    "Query",
    "RefusalError",
    "SelectionRequiredError",
    "SiloAdmin",
    "Subject",
    "parse_question",
]

# Resolved on first use, so that enclaves and the coordinator never load the SDK.
_MODULE_BY_NAME = {
    "Answer": "common.protocol.answer",
    "AsyncClient": "member.client.asynchronous",
    "AsyncSiloAdmin": "member.silo.admin.client",
    "Candidate": "common.selection",
    "Client": "member.client.blocking",
    "Desk": "member.follow_up.client",
    "FedanswerError": "common.errors",
    "NotSearched": "common.protocol.query",
    "Part": "common.protocol.query",
    "PartyFilter": "member.answers.party_filter",
    "Query": "common.protocol.query",
    "RefusalError": "common.errors",
    "SelectionRequiredError": "common.selection",
    "SiloAdmin": "member.silo.admin.client",
    "Subject": "common.protocol.query",
    "parse_question": "member.query",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULE_BY_NAME[name]}"), name)
