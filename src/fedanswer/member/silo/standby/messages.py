"""What the two processes of a pair, and the commands that address them, send to each other.

Structs are maps, so that a pair of adjacent releases ignores each other's added fields.
"""

from typing import Annotated, Literal

import msgspec

from fedanswer.common.protocol.policy import SignedPolicy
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
Role = Literal["passive", "starting", "active"]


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


class GetPairStatus(_Message, frozen=True):
    """PairStatus."""


class SwitchOver(_Message, frozen=True):
    """The reason for a refusal, or an empty string. The active process ends its boot."""


class ForceTakeover(_Message, frozen=True):
    """The reason for a refusal, or an empty string. The passive process ignores its ticket."""


class ProbeStores(_Message, frozen=True):
    """Whether the passive process reaches a majority of stores."""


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


class WriteRecords(_Message, frozen=True):
    """None, once they are durable."""

    path: LogPath
    records: list[LocatedRecord]


class ReadRecords(_Message, frozen=True):
    """list[LocatedRecord]: the first ones that end after `offset`."""

    path: LogPath
    offset: int


class WriteChunk(_Message, frozen=True):
    """None. A file's chunks are consecutive, and the next Commit publishes it."""

    path: FilePath
    offset: int
    content: bytes
    is_last: bool


class Documents(msgspec.Struct, frozen=True):
    """One commit of the document store. `files` has the version of each of its files."""

    catalog: bytes
    files: dict[FilePath, bytes]


class Commit(_Message, frozen=True):
    """None, once all of it is durable. A field of None has not changed."""

    documents: Documents | None = None
    policies: list[SignedPolicy] | None = None
    controls: Controls | None = None
    saved_ranges: KnownRanges | None = None
    mark: RecordKey | None = None
    ticket: RecordKey | None = None


Opening = GetPairStatus | SwitchOver | ForceTakeover | ProbeStores | OpenSession | OpenTransfer
Transfer = WriteRecords | ReadRecords | WriteChunk | Commit
