"""Streaming readers that turn a member's files into documents. See docs/import-formats.md."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from fedanswer.member.importers.options import (
    DateOrder,
    FileFormat,
    ImportOptions,
    parse_column_map,
)

if TYPE_CHECKING:
    from fedanswer.member.importers.fields import parse_document
    from fedanswer.member.importers.files import get_total_bytes, read_documents
    from fedanswer.member.importers.source import RejectedRow

__all__ = [
    "DateOrder",
    "FileFormat",
    "ImportOptions",
    "RejectedRow",
    "get_total_bytes",
    "parse_column_map",
    "parse_document",
    "read_documents",
]

# Resolved on first use: every `fedanswer silo` command needs the options, and few the readers.
_MODULE_BY_NAME = {
    "RejectedRow": "source",
    "get_total_bytes": "files",
    "parse_document": "fields",
    "read_documents": "files",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULE_BY_NAME[name]}"), name)
