"""The public interface of the file readers (docs/import-formats.md)."""

from fedanswer.member.importers import ImportOptions, RejectedRow, read_documents

__all__ = ["ImportOptions", "RejectedRow", "read_documents"]
