"""What the untrusted host tells an enclave at launch. None of it can weaken a promise."""

from typing import Literal

import msgspec

from fedanswer.common.protocol.policy import SignedPolicy

EnclaveRole = Literal["aggregator", "store"]

ARCHIVE_COUNT = 2
MAX_REPLICA_COUNT = 256  # With those that have no store.


class ArchiveSettings(msgspec.Struct, frozen=True):
    """`proxy_address` is HOST:PORT/PATH. See ReplicaConfig for the other fields."""

    proxy_address: str
    after_s: float
    max_log_bytes: int


class EnclaveConfig(msgspec.Struct, frozen=True, kw_only=True):
    """MessagePack-encoded. Addresses are HOST:PORT hints; attestation authenticates each peer."""

    format_version: Literal[1] = 1
    slot: int  # Aggregators with the same one fail together.
    listen_address: str
    store_addresses: list[str]  # By slot, and then the spares'. A spare can hold any slot.
    aggregator_addresses: list[str]  # May include this enclave's own.
    policies: list[SignedPolicy]  # From genesis; peers supply newer ones.
    aggregator_index: int = 0  # Among the `aggregator_count` of this replica.
    aggregator_count: int = 1
    data_directory: str = ""  # Stores only.
    archive: ArchiveSettings | None = None  # Stores only.
