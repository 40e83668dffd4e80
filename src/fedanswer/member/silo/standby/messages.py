"""What the two processes of a pair, and the commands that address them, send to each other.

Structs are maps, so that a pair of adjacent releases ignores each other's added fields.
"""

from typing import Annotated, Literal

import msgspec

from fedanswer.common.protocol.policy import SignedPolicy
from fedanswer.common.protocol.proposals import Approval
from fedanswer.common.protocol.saved_ranges import KnownRanges
from fedanswer.common.replication.streams import RecordKey
from fedanswer.member.silo.controls import Controls
from fedanswer.member.silo.record_log import LocatedRecord

# Paths are relative to the data directory.
LogPath = Annotated[
    str,
    msgspec.Meta(pattern=r"\A(releases|threads|ledger/accounts/[0-9]{1,9})/\w[\w.]*\.records\Z"),
]
FilePath = Annotated[
    str, msgspec.Meta(pattern=r"\A(documents/segments|documents/retractions|ledger)/\w[\w.-]*\Z")
]
# Relative to the trust directory.
TRUST_PATH_PATTERN = r"\A((issued|revocations)/)?\w[\w.-]*\Z"
TrustPath = Annotated[str, msgspec.Meta(pattern=TRUST_PATH_PATTERN)]
Role = Literal["passive", "starting", "active"]

# A standby of this link version has digests, reviews, trust files and catalog pages.
DIGEST_LINK_VERSION = 8
CATALOG_PAGE_BYTES = 4096
PREPARING_PROBLEM = "is preparing to serve under its silo.toml"  # It ends by itself.


class _Message(msgspec.Struct, frozen=True, tag=True):
    """The docstring of each subclass names its result."""


class PairStatus(msgspec.Struct, frozen=True):
    """`problem` says why the member has no standby that is in sync, and is otherwise empty.

    `is_stale` means that this process cannot take over before it has caught up.
    """

    role: Role
    problem: str
    is_stale: bool = False
    ticket: RecordKey | None = None  # Of a passive process without a session.
    disclosure_digest: bytes = b""  # Of the rules under which this process serves or would serve.
    start_timeout_s: float = 0  # What a starting process may need to adopt its prepared index.
    link_version: int = 7


class GetPairStatus(_Message, frozen=True):
    """PairStatus."""


class SwitchOver(_Message, frozen=True):
    """The reason for a refusal, or an empty string. The active process ends its boot."""


class ForceTakeover(_Message, frozen=True):
    """The reason for a refusal, or an empty string. The passive process ignores its ticket."""


class ProbeStores(_Message, frozen=True):
    """Whether the passive process reaches a majority of stores."""

    needs_aggregator: bool = False  # And an aggregator. Link version 7 ignores this.


class FlushState(_Message, frozen=True):
    """Whether the process is active, and its standby has its trust files or cannot take over."""


class StoreApproval(_Message, frozen=True):
    """Whether it is durable. It replaces another approval of `version` only if `is_superseding`."""

    version: int
    approval: Approval
    is_superseding: bool

    @property
    def file_name(self) -> str:
        return f"approval-{self.version}.json"


class ReadDocuments(_Message, frozen=True):
    """Lists of the encoded documents that have one of `content_keys`, and then an empty one."""

    content_keys: bytes  # Little-endian uint64.


class OpenSession(_Message, frozen=True):
    """Whether the boot of `stream` is accepted. WriteRecords and heartbeats of None follow."""

    stream: bytes
    session_id: bytes


class OpenTransfer(_Message, frozen=True):
    """Inventory. The session's other messages follow, so that none delays a release."""

    session_id: bytes


class Inventory(msgspec.Struct, frozen=True):
    """The version of each intact immutable file, and the size of each log file's records."""

    files: dict[FilePath, bytes]
    log_sizes: dict[LogPath, int]
    log_digests: dict[LogPath, bytes] = {}
    link_version: int = 7


class ReviewStandby(_Message, frozen=True):
    """Review. `trust_digest` combines those of the trust files that are copied whole."""

    trust_digest: bytes


class Review(msgspec.Struct, frozen=True):
    """`problem` says why the standby could not serve. `trust_digests` is None if all are equal."""

    problem: str
    trust_digests: dict[TrustPath, bytes] | None


class WriteTrustFile(_Message, frozen=True):
    """None once it is durable, or why its user may not write it. A `content` of None deletes it."""

    path: TrustPath
    content: bytes | None


class ReadTrustFile(_Message, frozen=True):
    """bytes."""

    path: TrustPath


class WriteRecords(_Message, frozen=True):
    """None, once they are durable."""

    path: LogPath
    records: list[LocatedRecord]


class ReadRecords(_Message, frozen=True):
    """list[LocatedRecord]: the first ones that end after `offset`."""

    path: LogPath
    offset: int


class DigestRange(_Message, frozen=True):
    """The digest of the bytes from `start` to `end`, as the disk returns them."""

    path: LogPath
    start: int
    end: int


class WriteChunk(_Message, frozen=True):
    """None. A file's chunks are consecutive, and the next Commit publishes it.

    A merge's output `is_uncommitted`. Other transfers pass between its chunks, and only the Commit
    that names it publishes it.
    """

    path: FilePath
    offset: int
    content: bytes
    is_last: bool
    is_uncommitted: bool = False


class Documents(msgspec.Struct, frozen=True):
    """One commit of the document store. `files` has the version of each of its files.

    Without `catalog`, that is the previous commit's with the `changed_pages`, by offset.
    """

    catalog: bytes
    files: dict[FilePath, bytes]
    changed_pages: dict[int, bytes] = {}


class Commit(_Message, frozen=True):
    """None, once all of it is durable. A field of None has not changed."""

    documents: Documents | None = None
    policies: list[SignedPolicy] | None = None
    controls: Controls | None = None
    saved_ranges: KnownRanges | None = None
    mark: RecordKey | None = None
    ticket: RecordKey | None = None
    discarded_paths: list[FilePath] = []  # Uncommitted files that no Commit will name.


Opening = (
    GetPairStatus
    | SwitchOver
    | ForceTakeover
    | ProbeStores
    | FlushState
    | StoreApproval
    | ReadDocuments
    | OpenSession
    | OpenTransfer
)
Transfer = (
    WriteRecords
    | ReadRecords
    | DigestRange
    | WriteChunk
    | Commit
    | ReviewStandby
    | WriteTrustFile
    | ReadTrustFile
)
