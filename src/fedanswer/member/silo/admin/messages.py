"""Requests and results of the administration API.

A connection carries one request, after `authentication`. Every response frame is a `Response`.
"""

from typing import Annotated, Literal

import msgspec

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import MAX_DOCUMENT_ID_LENGTH
from fedanswer.common.protocol.launch import EnclaveRole
from fedanswer.common.protocol.sources import (
    DEFAULT_SOURCE,
    MAX_SOURCE_LENGTH,
    SourceMode,
    SourceSettings,
)
from fedanswer.member.index.types import ImportCounts

MAX_BATCH_DOCUMENTS = 10_000
MAX_OUTDATED_IMPORTS = 1000
MAX_LISTED_COPY_IDS = 1000
MAX_REQUEST_IDS = 100_000
TARGET_BATCH_BYTES = 16 * 2**20
POSSIBLE_COPY_ADVICE = (
    "A row that has a retracted record's text and further values, or its key decoded from "
    "base64, may be that record. If so, retract it. To have the others searched, import them once "
    "without --confirm-new-rows, which names them, and then with it"
)

DocumentId = Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_DOCUMENT_ID_LENGTH)]
SourceName = Annotated[
    str, msgspec.Meta(min_length=1, max_length=MAX_SOURCE_LENGTH, pattern=r"\A[^\x00-\x1f]*\Z")
]
SiloState = Literal["ready", "recovering", "paused", "stopping"]


class Command(msgspec.Struct, frozen=True, tag=True):
    """The docstring of each subclass names its result."""


class GetStatus(Command, frozen=True):
    """SiloStatus."""


class GetUsage(Command, frozen=True):
    """dict[str, int]."""

    is_of_lookups: bool = False


class GetMetrics(Command, frozen=True):
    """The Prometheus text exposition, as str."""


class GetLogAnchors(Command, frozen=True):
    """list[LogAnchor]."""


class GetDirectories(Command, frozen=True):
    """tuple[bytes, bytes]: the absolute trust_directory and data_directory."""


class ReloadControls(Command, frozen=True):
    """The number of linked aggregators, once the trust directory's controls are in effect."""


class Retract(Command, frozen=True):
    """RetractionResult."""

    document_ids: Annotated[list[DocumentId], msgspec.Meta(max_length=MAX_REQUEST_IDS)]


class Resolve(Command, frozen=True):
    """list[str | None]."""

    references: list[str]


class ListCopyReferences(Command, frozen=True):
    """list[str]: the references of the record with that ID or reference, and of its copies."""

    document: str
    references: list[str]


class FindKnownIds(Command, frozen=True):
    """list[str]: those that are stored, retracted or awaited by a recovery.

    If `must_be_complete`, it fails while a recovery awaits documents whose IDs it does not know.
    """

    document_ids: Annotated[list[str], msgspec.Meta(max_length=MAX_REQUEST_IDS)]
    must_be_complete: bool = False


class Delete(Command, frozen=True):
    """list[str]: the IDs that were never imported."""

    document_ids: Annotated[list[DocumentId], msgspec.Meta(max_length=MAX_REQUEST_IDS)]


class ListDocuments(Command, frozen=True):
    """list[str] for each part of the IDs, and then None."""

    source: str | None = None


class GetSourceSettings(Command, frozen=True):
    """SourceSettings."""

    source: str


class StartImport(Command, frozen=True):
    """None, once the ledger holds all batches. `label` names the input, in case a disk loses it.

    The client follows this with DocumentBatch frames, and then the number of rejected rows, or None
    if it cannot read the rest. The silo sends a BatchResult for each batch that it has committed,
    or would if `is_dry_run`.

    With `row_cache`, the silo first sends whether the readers should hash rows, and if so the parts
    of its known rows and an empty one. After its last batch, the client names those it skipped.
    """

    label: Annotated[str, msgspec.Meta(max_length=MAX_SOURCE_LENGTH)]
    source: SourceName | None = None
    settings: SourceSettings = msgspec.field(default_factory=SourceSettings)
    confirms_new_rows: bool = False
    process_count: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None
    is_dry_run: bool = False
    row_cache: Literal["use", "rebuild"] | None = None
    is_stream: bool = False  # The input may never end.
    exported_at_s: float | None = None  # When its newest file or directory was modified.


class AcceptLoss(Command, frozen=True):
    """list[MissingImport]: the imports that are no longer required."""


class AcceptLedgerLoss(Command, frozen=True):
    """None."""


class AcceptOutdatedLoss(Command, frozen=True):
    """int: the number of outdated documents that are now restricted."""


class Compact(Command, frozen=True):
    """None."""


class Backup(Command, frozen=True):
    """None. `ancestor` is the client's `identify_ancestor(output_directory)`."""

    output_directory: bytes
    ancestor: tuple[int, int] | None = None


class Request(msgspec.Struct, frozen=True):
    command: (
        GetStatus
        | GetUsage
        | GetMetrics
        | GetLogAnchors
        | GetDirectories
        | ReloadControls
        | Retract
        | Resolve
        | ListCopyReferences
        | FindKnownIds
        | Delete
        | ListDocuments
        | GetSourceSettings
        | StartImport
        | AcceptLoss
        | AcceptLedgerLoss
        | AcceptOutdatedLoss
        | Compact
        | Backup
    )
    protocol_version: Literal[7] = 7  # Each release that reads or marks files anew raises it.


class Response(msgspec.Struct, frozen=True):
    """An encoded `result`, or else an error."""

    result: bytes = b""
    error_code: str = ""
    error_message: str = ""


class DocumentBatch(msgspec.Struct, frozen=True):
    """`documents` is an encoded list[Document]. If `is_delayed`, a timer has sent it."""

    documents: memoryview
    is_delayed: bool = False

    def __repr__(self) -> str:
        return f"DocumentBatch(byte_count={len(self.documents)})"


class BatchResult(msgspec.Struct, frozen=True):
    """`skipped_ids` were not imported, by the lowercase name of their `Outcome`."""

    counts: ImportCounts
    skipped_ids: dict[str, list[str]] = {}
    withheld_party_ids: list[str] = []  # Their parties all occur in withheld text.


class IncompleteImportError(FedanswerError):
    """An import was refused, or applied only in part. `counts` says what it did."""

    def __init__(self, code: str, message: str, counts: ImportCounts) -> None:
        super().__init__(code, message)
        self.counts = counts


class RetractionResult(msgspec.Struct, frozen=True, omit_defaults=True):
    """`unknown_ids` were never imported, and now cannot be. `references` has one item per ID.

    `possible_copy_count` is that of the SiloStatus.
    """

    unknown_ids: list[str]
    references: list[str]
    possible_copy_count: int = 0


class MissingImport(msgspec.Struct, frozen=True):
    """Documents to import again: the data directory lacks them, or they are outdated.

    `source` has the import's paths, or a program's label. `source_name` is empty before 0.5.0.
    """

    source: str
    document_count: int
    source_name: str = ""

    def __str__(self) -> str:
        suffix = " and that command's further paths" * (len(self.source) == MAX_SOURCE_LENGTH)
        if self.source_name not in ("", DEFAULT_SOURCE, self.source):
            suffix += f" of source={self.source_name!r}"
        return f"{self.source!r}{suffix} (document_count={self.document_count})"


class SourceStatus(msgspec.Struct, frozen=True, kw_only=True):
    """`updated_at_s` is when its last import completed. `withheld_count` new rows wait."""

    name: str
    document_count: int
    mode: SourceMode | None = None
    updated_at_s: float = 0.0
    expected_interval_s: float = 0.0
    is_overdue: bool = False
    withheld_count: int = 0


class LinkStatus(msgspec.Struct, frozen=True):
    """The link to one enclave. `error` is empty when it is connected."""

    role: EnclaveRole
    address: str
    error: str


class SiloStatus(msgspec.Struct, frozen=True, kw_only=True):
    """`waiting_for` says what keeps `state` from being `ready`, and `cause` is one word for it."""

    member: str
    pid: int
    state: SiloState
    cause: str = ""
    waiting_for: str
    missing_imports: list[MissingImport]
    sources: list[SourceStatus] = []
    outdated_count: int  # Documents of an earlier release that are not searched.
    outdated_imports: list[MissingImport]  # Their files, up to MAX_OUTDATED_IMPORTS.
    possible_copy_count: int = 0  # Rows that are not searched, because they may be retracted ones.
    possible_copy_ids: list[str] = []  # Up to MAX_LISTED_COPY_IDS.
    awaits_import: bool  # Only its first import keeps the silo from being ready.
    ledger_error: str  # Why confirmed ledger entries cannot be found, if so.
    has_store_loss: bool  # The stores lost confirmed records, even if the silo has restored them.
    is_disk_full: bool
    standby_problem: str = ""  # Why a configured standby cannot take over, if so.
    desk_problem: str = ""  # What the desk cannot do, if anything.
    release_copy_problem: str = ""  # Why the release log has no current second copy, if so.
    boot_counter: int | None  # None until the silo has fenced its predecessors.
    policy_version: int
    registered_until_s: int  # 0 if the member is not on the roster.
    daily_limit: int
    document_count: int
    passage_count: int
    retracted_count: int
    disk_bytes: int
    vetoed_measurements: list[str]
    links: list[LinkStatus]
    clock_difference_s: float  # This machine's clock minus the closest aggregator's.
    batch_error: str  # Why the latest batch failed, if it did.
