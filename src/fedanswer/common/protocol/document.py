"""A member's document, as imported into its silo."""

import re
from datetime import date, datetime, timedelta
from typing import Annotated, Any, Literal, TypeVar

import msgspec

from fedanswer.common.protocol.grades import Disposition as Disposition
from fedanswer.common.protocol.grades import Role as Role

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

# The kinds of a `version`. Those of different kinds have no order.
POSITION_VERSION, COUNTER_VERSION, TIME_VERSION = b"L", b"N", b"T"

DocumentType = Literal["case_note", "sar", "call_transcript"]
Disclosure = Literal["excerpt", "match_only", "exclude"]
# What a document's ID stands for. "legacy" marks a document that a release before 0.5.0 stored.
Identity = Literal["legacy", "key", "path", "message_id", "content"]
# Why a document has no text. An "absence" is a deletion without a version of its own.
Tombstone = Literal["deletion", "absence", "restriction"]


class Field(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A labelled cell of a row. Unless it `is_quotable`, an excerpt has it only if it matched."""

    label: str
    value: str
    is_quotable: bool = False

    def __repr__(self) -> str:
        return "Field(...)"


class Provenance(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """Where the parts of a record came from. It is no content, so digests ignore it.

    `marking_causes` are defined in `marking_causes.py`. `marking_version` is the version that set
    the marking, and `text_version` that of the last complete row. None is the record's own version.
    If `is_from_feed`, no snapshot has had that version. `table_name` is that of a change event.

    An `event` is Debezium's read of a table, or a streamed change. A read replaced the version
    `replaced_version`. `read_version` is that of the last read, once a change has replaced it.
    `log_version` is the time and position of a MySQL event, if its row has a version of its own.
    `event_time_s` is when the database committed or read the row, or 0 if that is unknown.
    """

    marking_causes: tuple[str, ...] = ()
    marking_version: bytes | None = None
    text_version: bytes | None = None
    is_from_feed: bool = False
    table_name: str = ""
    message_id: str = ""  # Of a message whose ID is derived, because its Message-ID recurs.
    event: Literal["read", "change"] | None = None
    replaced_version: bytes = b""
    read_version: bytes = b""
    log_version: bytes = b""
    event_time_s: int = 0


NO_PROVENANCE = Provenance()


class Document(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One record. A `created_at` without a time zone is UTC.

    A restricted record is stored, but never searched or quoted. The fields after INPUT_FIELDS are
    internal (journal/sources.md). `source` names the source that owns the document. `version`
    orders the rows of one key: its first byte is its kind, values of one kind compare as bytes, and
    an empty one has no order. `role` and `disposition` describe only the row's own party.
    A `tombstone` keeps the ID, version and marking of a record that the silo does not hold.

    These are not stored. If `keeps_text`, `text` is a change feed's placeholder for the stored
    text. `origin` is a digest of the path of the regular file that has the row. `row_hash`
    lets the next snapshot skip the row unconverted. `shown_causes` are the marking causes that the
    row can lift, or None for all. If `resets_version`, the import declares that rows have no order.
    If `follows_deletion`, its input has deleted this very version before. `deleted_text` is that of
    a deleted row without a declared key. `padded_id` is the key with the white space around it.
    `is_before_image` is that of a Restriction.

    The fields from `alias_ids` on relate a record to earlier releases' data (`member.compat`).
    In an import, `alias_ids` are the IDs that it may be stored under, and `merged_ids` those that
    also stood for the following messages of its mailbox. A retraction of one of `former_ids` blocks
    it. `linked_ids` are the other documents of its message, and `column_spans` locate a row's text
    columns, by descending rank. A stored document that has kept an earlier release's ID has its own
    as its only alias, and its retraction covers `linked_ids`. An upgrade sets `outdated_source` to
    the file to import again.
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
    tombstone: Tombstone | None = None
    keeps_text: bool = False
    origin: str = ""
    alias_ids: tuple[str, ...] = ()
    flat_fingerprint: bytes = b""
    outdated_source: str | None = None
    former_ids: tuple[str, ...] = ()
    linked_ids: tuple[str, ...] = ()
    has_own_id: bool = False
    id_column: str = ""
    merged_ids: tuple[str, ...] = ()
    column_spans: tuple[tuple[int, int], ...] = ()
    party_location: Literal["title", "text"] | None = None  # Of party columns that are no `fields`.
    row_hash: bytes = b""
    party_labels: tuple[str, ...] | None = None  # Of the party's columns, if only the header tells.
    provenance: Provenance = NO_PROVENANCE
    shown_causes: str | None = None
    resets_version: bool = False
    follows_deletion: bool = False
    deleted_text: str = ""
    padded_id: str = ""
    # These two are searched, but are no part of the content that identifies a record.
    # A qualifier follows the item of `fields` at its index. It is empty if rows disagree on it.
    qualifiers: tuple[tuple[int, Field], ...] = ()
    inferred_date: datetime | None = None  # For date filters, if there is no `created_at`.
    is_before_image: bool = False
    earlier_dates: tuple[date, ...] = ()  # Of other rows with this ID, in descending order.

    def __repr__(self) -> str:
        return f"Document(id={self.id!r})"

    def list_searched_fields(self) -> list[Field]:
        fields = sorted([*enumerate(self.fields), *self.qualifiers], key=lambda item: item[0])
        return [field for _, field in fields if field.value]


class Deletion(msgspec.Struct, frozen=True, gc=False):
    """A row that deletes the document `id`, unless the stored `version` is newer."""

    id: str
    version: bytes = b""
    id_column: str = ""
    provenance: Provenance = NO_PROVENANCE
    deleted_text: str = ""
    padded_id: str = ""
    alias_ids: tuple[str, ...] = ()


class Restriction(msgspec.Struct, frozen=True, gc=False):
    """The marking of a rejected row. It applies to the stored document `id` all the same.

    One that `is_before_image` has no marking, and names a key that an update may have changed.
    """

    id: str
    version: bytes = b""
    is_restricted: bool = False
    is_sar: bool = False
    id_column: str = ""
    provenance: Provenance = NO_PROVENANCE
    padded_id: str = ""
    is_before_image: bool = False


Change = Document | Deletion | Restriction
ChangeT = TypeVar("ChangeT", Document, Deletion, Restriction)


def get_utc_date(time: datetime) -> date:
    return (time - (time.utcoffset() or timedelta())).date()


def update_provenance(change: ChangeT, **values: Any) -> ChangeT:
    """An encoding omits only the very object NO_PROVENANCE."""
    if (provenance := msgspec.structs.replace(change.provenance, **values)) == change.provenance:
        return change
    is_empty = provenance == NO_PROVENANCE
    return msgspec.structs.replace(change, provenance=NO_PROVENANCE if is_empty else provenance)


_SHORT_HEADERS = {bytes([0xDE, 0, count]): bytes([0x80 | count]) for count in range(16)}


def shorten_header(encoded: bytes) -> bytes:
    """Return an encoded Document as earlier releases encoded it, so that its digests are theirs.

    msgspec writes a 3-byte map header for a struct of over 15 fields, even if it omits most.
    """
    header = _SHORT_HEADERS.get(encoded[:3])
    return header + encoded[3:] if header else encoded


def remove_import_fields(document: Document) -> Document:
    if document.merged_ids:
        alias_ids = tuple(name for name in document.alias_ids if name not in document.merged_ids)
        document = msgspec.structs.replace(document, alias_ids=alias_ids, merged_ids=())
    if document.former_ids or document.linked_ids or document.has_own_id:
        return msgspec.structs.replace(document, former_ids=(), linked_ids=(), has_own_id=False)
    return document
