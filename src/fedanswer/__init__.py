"""Cited answers from many banks' private documents, merged only inside attested enclaves."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from fedanswer.client.asynchronous import AsyncClient
    from fedanswer.client.blocking import Client
    from fedanswer.client.silo_admin import AsyncSiloAdmin, SiloAdmin
    from fedanswer.errors import FedanswerError, RefusalError
    from fedanswer.protocol.answer import Answer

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
    "Answer": "protocol.answer",
    "AsyncClient": "client.asynchronous",
    "AsyncSiloAdmin": "client.silo_admin",
    "Client": "client.blocking",
    "FedanswerError": "errors",
    "RefusalError": "errors",
    "SiloAdmin": "client.silo_admin",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULE_BY_NAME[name]}"), name)
