"""Configuration files of a platform and of the replica that an operator launches on it."""

from pathlib import Path
from typing import Annotated, ClassVar, Literal

import msgspec

from fedanswer.common.config import PRIVATE_MODE, write_file
from fedanswer.common.protocol.launch import MAX_REPLICA_COUNT, EnclaveRole
from fedanswer.platform.attester import DEFAULT_LIFETIME_S, Attester

KEY_FILE = Path("attestation-key.pem")
ROOT_FILE = Path("root.pem")

MAX_ENCLAVE_COUNT = 64
DEFAULT_ARCHIVE_AFTER_S = 86_400

VolumeName = Annotated[str, msgspec.Meta(pattern=r"\A[\w-]{1,64}\Z")]
QuoteLatency = Annotated[float, msgspec.Meta(ge=0, le=10_000)]
EvidenceLifetime = Annotated[float, msgspec.Meta(ge=3, le=86_400)]
ArchiveDelay = Annotated[float, msgspec.Meta(ge=0)]
_Addresses = Annotated[list[str], msgspec.Meta(min_length=1)]


class PlatformConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """No operator may read `key_file`, or write `image_directory` or `volume_directory`."""

    format_version: Literal[1] = 1
    key_file: Path
    socket_file: Path
    socket_group: str | None = None  # The group that may launch enclaves, besides the owner.
    image_directory: Path
    volume_directory: Path
    quote_latency_ms: QuoteLatency = 0
    evidence_lifetime_s: EvidenceLifetime = DEFAULT_LIFETIME_S


class ReplicaConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A store if it has a `store_listen_address`, and an aggregator for each other listen address.

    A spare has no `slot`, and launches nothing until it gets one.
    """

    removed_keys: ClassVar = ("concentrates_load",)

    format_version: Literal[1] = 1
    slot: Annotated[int, msgspec.Meta(ge=0, lt=MAX_REPLICA_COUNT)] | None = None
    platform_socket_file: Path
    image_file: Path
    policy_file: Path
    volume: VolumeName  # The store's disk: a subdirectory of the platform's volume_directory.
    store_listen_address: str | None = None
    aggregator_listen_addresses: _Addresses
    store_addresses: _Addresses  # Of all replicas, by slot, and then of the spares.
    aggregator_addresses: _Addresses  # Of all replicas and spares.
    archives: list[str] = []  # Two absolute directories or S3 URLs. With none, nothing is deleted.
    archive_after_s: ArchiveDelay = DEFAULT_ARCHIVE_AFTER_S
    # While the log exceeds half of this, the oldest answers are archived whatever their age.
    max_log_bytes: Annotated[int, msgspec.Meta(ge=2**20)] = 4 * 2**30
    archive_scrub_bytes_per_s: Annotated[int, msgspec.Meta(ge=2 * 2**20)] = 4 * 2**20

    def list_enclaves(self) -> list[tuple[EnclaveRole, str]]:
        """Return each enclave's role and listen address, the store's first."""
        store = self.store_listen_address
        enclaves: list[tuple[EnclaveRole, str]] = [("store", store)] if store else []
        return enclaves + [("aggregator", each) for each in self.aggregator_listen_addresses]


def create_platform_key(directory: Path) -> bytes:
    """Write a new KEY_FILE and its public ROOT_FILE to `directory`, and return the root's DER."""
    attester = Attester.generate()
    write_file(directory / KEY_FILE, attester.to_pem(), PRIVATE_MODE)
    write_file(directory / ROOT_FILE, attester.root_pem)
    return attester.root
