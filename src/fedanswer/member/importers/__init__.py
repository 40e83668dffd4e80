"""Streaming readers that turn a member's files into documents. See docs/import-formats.md."""

from fedanswer.member.importers.fields import parse_document
from fedanswer.member.importers.files import get_total_bytes, read_documents
from fedanswer.member.importers.options import (
    DateOrder,
    FileFormat,
    ImportOptions,
    parse_column_map,
)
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
