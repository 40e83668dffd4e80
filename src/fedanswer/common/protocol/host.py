"""Unauthenticated requests to an enclave, and the coordinator's directory.

Everything here is public or ciphertext. A body is REQUEST_ID followed by the payload, and the
response repeats the ID.
"""

import struct
from enum import IntEnum
from typing import Literal

import msgspec

from fedanswer.common.protocol.launch import EnclaveRole
from fedanswer.common.protocol.policy import SignedPolicy
from fedanswer.common.protocol.signatures import Signed

REQUEST_ID = struct.Struct(">Q")
CLIENT_NUMBER_BYTES = 2  # They start a coordinator's REQUEST_ID, and tell its clients apart.
# The next byte is its estimate of the request's time in transit, in this unit. 0.5.0 sends 0.
TRANSIT_UNIT_S = 0.01
# The first bucket hides the microseconds that a match adds (docs/threat-model.md).
STAGE_BUCKETS_S = (0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.125, 0.15, 0.2, 0.25, 0.35, 0.5, 1.0, 2.0)


class HostKind(IntEnum):
    """Frame kinds, with the payloads of the request and of its response."""

    STATUS = 224  # Empty, or one byte to also get `silo_metrics`; EnclaveStatus.
    EXCHANGE_POLICIES = 225  # PolicyPage; PolicyPage.
    CREATE_STORAGE_KEY = 226  # The proposed Policy; AttestedManifest.
    PING = 227  # Empty, or one byte to also test the silos' links; Health.
    ENCRYPTED_REQUEST = 228  # A session header and a Request; a Response. All are encrypted.
    RESPONSE = 229
    ERROR = 230  # In place of RESPONSE: HostError.
    GET_VETOES = 232  # A member's name; its signed VetoList or None. A coordinator answers it.


def get_request_tag(payload: bytes) -> bytes:
    """Return what identifies an encrypted request on any connection: its authentication tag."""
    return payload[-16:]


class HostError(msgspec.Struct, frozen=True):
    """An unauthenticated error. A client treats it only as a reason to ask elsewhere."""

    code: str
    message: str


class Health(msgspec.Struct, frozen=True, array_like=True):
    """What a coordinator needs to grade an aggregator."""

    is_accepting: bool = True
    can_finish: bool = True  # It can save the answers to the questions that it has accepted.
    is_stalled: bool = False  # A quorum of silos has long owed an acknowledgment.
    has_heard_quorum: bool = False  # Just now.
    unreachable_share: float = 0  # Of the roster's silos.
    lagging_share: float = 0  # The same, for reachable silos that first answers do not await.
    queue_wait_s: float = 0
    is_saturated: bool = False  # Its queue has just overflowed, or its batches queue at the silos.
    is_root: bool = True  # Otherwise it is only a leaf, and clients should not ask it.
    is_joining: bool = False  # It has started, and further silos keep connecting to it.


class EnclaveStatus(msgspec.Struct, frozen=True, kw_only=True):
    """`metrics` are named values, `silo_metrics` the same by member. A counter ends in _total."""

    state: Literal["ready", "recovering", "stopping", "unreachable"]
    waiting_for: str = ""
    is_writable: bool = True  # False for a store whose disk takes no answers.
    metrics: dict[str, float] = {}
    silo_metrics: dict[str, dict[str, float]] = {}
    stage_counts: dict[str, list[int]] = {}  # Batches in each of STAGE_BUCKETS_S, and beyond.
    policy_version: int = 0
    evidence: bytes = b""
    request_key: Signed | None = None  # An aggregator's ephemeral key, signed by its boot key.


class DirectoryEntry(msgspec.Struct, frozen=True):
    """One enclave. `evidence` is empty if it is unreachable, or if the request declined it."""

    role: EnclaveRole
    address: str
    state: str
    waiting_for: str
    policy_version: int
    evidence: bytes
    is_writable: bool = True


class Directory(msgspec.Struct, frozen=True):
    """An untrusted list of hints. `policies` is one page."""

    aggregators: list[DirectoryEntry]
    stores: list[DirectoryEntry]
    policies: list[SignedPolicy]
