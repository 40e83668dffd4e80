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
Role = Literal["suspect", "victim", "other"]
Disposition = Literal["confirmed", "suspected", "cleared"]
# What a document's ID stands for. "legacy" marks a document that a release before 0.5.0 stored.
Identity = Literal["legacy", "key", "path", "message_id", "content"]


class Field(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A labelled cell of a row. Unless it `is_quotable`, an excerpt has it only if it matched."""

    label: str
    value: str
    is_quotable: bool = False

    def __repr__(self) -> str:
        return "Field(...)"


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

    `source` names the source that owns the document. `version` orders the rows of one key: its
    first byte is its kind, values of one kind compare as bytes, and an empty one has no order.
    `role` and `disposition` describe only the party in `fields`. If `keeps_text`, which is not
    stored, `text` is a change feed's placeholder for the stored text.
    """

    id: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_DOCUMENT_ID_LENGTH)]
    text: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_DOCUMENT_LENGTH)]
    type: DocumentType = "case_note"
    title: str | None = None
    created_at: datetime | None = None
    is_restricted: bool = False
    fields: tuple[Field, ...] = ()
    role: Role | None = None
    disposition: Disposition | None = None
    source: str = ""
    identity: Identity = "legacy"
    version: bytes = b""
    keeps_text: bool = False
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


class Deletion(msgspec.Struct, frozen=True, gc=False):
    """A row that deletes the document `id`, unless the stored `version` is newer."""

    id: str
    version: bytes = b""


class Restriction(msgspec.Struct, frozen=True, gc=False):
    """The marking of a rejected row. It applies to the stored document `id` all the same."""

    id: str
    version: bytes = b""
    is_restricted: bool = False
    is_sar: bool = False


Change = Document | Deletion | Restriction


def remove_import_fields(document: Document) -> Document:
    if document.merged_ids:
        alias_ids = tuple(name for name in document.alias_ids if name not in document.merged_ids)
        document = msgspec.structs.replace(document, alias_ids=alias_ids, merged_ids=())
    if document.former_ids or document.linked_ids or document.has_own_id:
        return msgspec.structs.replace(document, former_ids=(), linked_ids=(), has_own_id=False)
    return document
