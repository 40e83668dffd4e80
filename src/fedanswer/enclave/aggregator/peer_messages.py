"""Messages between aggregators. A root dials every leaf, and a leaf responds on that link.

A silo's *index* is its position in the roster of a message's policy version. A *bitmap* has one
bit for each index, least significant first, so its size depends only on the roster.
"""

from enum import IntEnum
from typing import Protocol

import msgspec
import numpy as np

from fedanswer.common.attestation.enclave import VerifiedEnclave
from fedanswer.common.network.session import Peer
from fedanswer.common.protocol.encoding import Buffer
from fedanswer.common.protocol.fanout import Section

SILO_INDEX_DTYPE = np.dtype("<u2")
URGENT_BATCH_BYTES = 16
BOOT_STAMP_DTYPE = np.dtype("S16")  # From `create_boot_stamp`.

# A PING has the time for which its root finds the leaf slow. A starved process is fast again as
# soon as it has no work. Any time beyond AVOIDANCE_S says that the leaf has failed to deliver.
AVOIDANCE_S, FAILURE_VOTE_S = 10.0, 20.0


class PeerKind(IntEnum):
    """Message kinds, with their payloads."""

    KEY_REQUEST = 1  # Empty.
    KEYS = 2  # The storage keys, by epoch.
    ROOT_HELLO = 3  # Root: BucketDigests (empty in 0.5.0), at the start and for each new policy.
    ASKERS = 4  # Root: the day's padded AskerReport, when the link opens.
    BATCH = 5  # Root: padded RootBatch.
    # Root: for how many seconds it votes to avoid the leaf. Leaf: its time (empty in 0.5.0).
    PING = 6
    LEAF_STATUS = 7  # Leaf: LeafStatus, after ROOT_HELLO and whenever it changes.
    REPORT = 8  # Leaf: list[LeafReport].
    REVOCATIONS = 9  # Leaf: list[Signed] that are new, before any later report.
    CANCELLATION = 10  # Root: empty. It has sent the batches that are still queued to other leaves.
    REVOCATION_EXCHANGE = 11  # Either side: a frame of RevocationExchange.


class PeerLink(Protocol):
    """A Link, or the LocalLink between an aggregator's own root and leaf."""

    peer: Peer

    @property
    def queued_bytes(self) -> int: ...

    def send(self, kind: int, payload: Buffer = b"") -> None: ...

    def close(self) -> None: ...


def get_measurement(link: PeerLink) -> str:
    return link.peer.measurement if isinstance(link.peer, VerifiedEnclave) else ""


class RootBatch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One root's queries, in the columns of SearchBatch, for those silos that one leaf serves."""

    batch_id: int
    policy_version: int
    timestamp_s: float
    timeout_s: float
    section: Section
    capacity: int  # The public size that this section and its queries take in any frame.
    size_classes: bytes
    plans: bytes
    askers: list[str]
    purposes: list[str]
    call_ids: bytes
    bulk_flags: bytes
    is_immediate: bool  # The service is idle, so the leaf does not wait for its tick.
    excluded_silos: bytes  # A bitmap, for the history of askers.
    quoted_silos: bytes  # A bitmap for each query, of `Ask.excerpt_silos`.
    awaited_silos: bytes = b""  # A bitmap. The leaf delays no report for any other silo.
    # Bit i says that batch `batch_id - i` needs its replies at once. If it is empty, all do.
    urgent_batches: bytes = b""
    silos: bytes = b""  # A bitmap of the recipients, which may be none.
    deadline_spread_s: float = 0.0  # The first of its queries' deadlines is so much earlier.
    clock_offset_s: float = 0.0  # Of the root's TickClock.


class LeafStatus(msgspec.Struct, frozen=True, array_like=True):
    """`silos` is a bitmap of those that are connected to the leaf and have verified this root."""

    policy_version: int
    silos: bytes
    silent_silos: bytes  # A bitmap of those that owe a response, and have long sent none.
    is_withdrawn: bool  # The process is only a root, or it is stopping.
    is_slow: bool  # By the votes of at least half of the roots, or because it is starting.
    has_failed: bool = False  # By as many votes. Few leaves are avoided, and such ones come first.


class LeafReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What silos did since the last report. They got the batch `age_s` ago.

    The first report names every recipient. Its size depends only on which silos sent which kind
    of frame, which the host has seen.
    """

    batch_id: int
    age_s: float = 0.0
    replied: bytes = b""  # Their indexes, as SILO_INDEX_DTYPE.
    boot_stamps: bytes = b""  # Of the same silos.
    replies: memoryview = memoryview(b"")  # The same, from a ReportEncoder.
    unasked_rows: bytes = b""  # Of those, the ones that only other roots asked. They are zeros.
    silent: bytes = b""  # Indexes, as are the next two.
    acknowledged: bytes = b""
    deferred: bytes = b""
    absences: list[tuple[int, int]] = []  # Each index with its Outcome.
