"""A member's document, as imported into its silo."""

import re
from datetime import datetime
from typing import Annotated, Literal

import msgspec

MAX_DOCUMENT_ID_LENGTH = 256
MAX_DOCUMENT_LENGTH = 2_000_000
FINGERPRINT_BYTES = 8
DERIVED_ID_SUFFIX = re.compile(r"-([0-9a-f]{24})(?:-\d+)?\Z")
INPUT_FIELDS = ("id", "text", "type", "title", "created_at", "is_restricted")
# The values of these ID columns may recur with other records.
PLACEHOLDER_ID_NAME = "placeholder"  # The `id_column` of an ID such as NULL.
SHARED_ID_NAMES = ("caseid", "casenumber", "caseno", "jobname", PLACEHOLDER_ID_NAME)
# Ends the `id_column` of a row that has party columns, all empty. No other party's row repeats it.
NO_PARTY = " no party"

DocumentType = Literal["case_note", "sar", "call_transcript"]
Disclosure = Literal["excerpt", "match_only", "exclude"]


class Document(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One record. A `created_at` without a time zone is UTC.

    A restricted record is stored, but never searched or quoted. The fields after INPUT_FIELDS are
    internal (journal/import-identity.md): a silo may know the record by one of `alias_ids`, and its
    ledger by `flat_fingerprint`. An upgrade sets `outdated_source` to the file to import again.

    A retraction of one of `former_ids`, which are not stored, blocks a new record's import.
    `linked_ids` are the other documents of its message, which are retracted with an alias that it
    has taken. `id_column` names the column that was inferred to hold its ID, or is a digest of the
    path of a row that has none. `has_own_id`, which is not stored, marks an ID that the member
    supplied although it ends like a derived one. `merged_ids`, which are not stored, are those of
    `alias_ids` that also stood for the following messages of its mailbox. It never takes one.
    `column_spans`, which are not stored, locate a row's several text columns, by descending rank.
    """

    id: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_DOCUMENT_ID_LENGTH)]
    text: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_DOCUMENT_LENGTH)]
    type: DocumentType = "case_note"
    title: str | None = None
    created_at: datetime | None = None
    is_restricted: bool = False
    alias_ids: tuple[str, ...] = ()
    flat_fingerprint: bytes = b""
    outdated_source: str | None = None
    former_ids: tuple[str, ...] = ()
    linked_ids: tuple[str, ...] = ()
    has_own_id: bool = False
    id_column: str = ""
    merged_ids: tuple[str, ...] = ()
    column_spans: tuple[tuple[int, int], ...] = ()

    def __repr__(self) -> str:
        return f"Document(id={self.id!r})"


def remove_import_fields(document: Document) -> Document:
    if document.merged_ids:
        alias_ids = tuple(name for name in document.alias_ids if name not in document.merged_ids)
        document = msgspec.structs.replace(document, alias_ids=alias_ids, merged_ids=())
    if document.former_ids or document.linked_ids or document.has_own_id:
        return msgspec.structs.replace(document, former_ids=(), linked_ids=(), has_own_id=False)
    return document
