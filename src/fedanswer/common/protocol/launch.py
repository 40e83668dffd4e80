"""What the untrusted host tells an enclave at launch. None of it can weaken a promise."""

from typing import Literal

import msgspec

from fedanswer.common.protocol.policy import SignedPolicy

EnclaveRole = Literal["aggregator", "store"]


class EnclaveConfig(msgspec.Struct, frozen=True, kw_only=True):
    """MessagePack-encoded. Addresses are HOST:PORT hints; attestation authenticates each peer."""

    format_version: Literal[1] = 1
    slot: int
    listen_address: str
    store_addresses: list[str]  # By slot.
    aggregator_addresses: list[str]  # May include this enclave's own.
    policies: list[SignedPolicy]  # From genesis; peers supply newer ones.
    data_directory: str = ""  # Stores only.
    concentrates_load: bool = False  # See ReplicaConfig.
