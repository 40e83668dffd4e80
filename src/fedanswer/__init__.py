"""Cited answers from many banks' private documents, merged only inside attested enclaves."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from fedanswer.common.errors import FedanswerError, RefusalError
    from fedanswer.common.protocol.answer import Answer
    from fedanswer.member.client.asynchronous import AsyncClient
    from fedanswer.member.client.blocking import Client
    from fedanswer.member.silo.admin.client import AsyncSiloAdmin, SiloAdmin

__all__ = [
    "Answer",
    "AsyncClient",
    "AsyncSiloAdmin",
    "Client",
    "FedanswerError",
    "RefusalError",
    "SiloAdmin",
]

# Resolved on first use, so that enclaves and the coordinator never load the SDK.
_MODULE_BY_NAME = {
    "Answer": "common.protocol.answer",
    "AsyncClient": "member.client.asynchronous",
    "AsyncSiloAdmin": "member.silo.admin.client",
    "Client": "member.client.blocking",
    "FedanswerError": "common.errors",
    "RefusalError": "common.errors",
    "SiloAdmin": "member.silo.admin.client",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULE_BY_NAME[name]}"), name)
