"""Give a lost replica's slot to a spare, whose platform and addresses the policy approves."""

import asyncio
import time
from pathlib import Path

from msgspec.structs import replace

from fedanswer.common.config import read_config, write_config
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.host import EnclaveStatus
from fedanswer.common.protocol.host_client import fetch_enclave_status, find_running_stores
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.replication.messages import CONSENT_CAUSE
from fedanswer.platform.config import ReplicaConfig

POLL_INTERVAL_S = 0.2


def assign_slot(config_file: Path, slot: int) -> ReplicaConfig:
    """Write `slot` to a spare's configuration, unless a store serves it. Repeating is harmless."""
    config = read_config(config_file, ReplicaConfig)
    if config.slot == slot:
        return config
    if config.slot is not None:
        raise UsageError(
            "invalid_argument", f"This replica has slot={config.slot}, and is no spare"
        )
    if config.store_listen_address is None:
        raise UsageError("invalid_config", f"A spare needs a store_listen_address for {slot=}")
    chain = PolicyChain.read(config.policy_file)
    if slot >= (slot_count := chain.current.store_slot_count):
        raise UsageError("invalid_argument", f"{slot=} is not below {slot_count=}")
    stores = asyncio.run(find_running_stores(config.store_addresses, chain.service_id))
    for address, (running_slot, _) in stores.items():
        if running_slot == slot:
            message = f"The store of {slot=} still runs at {address=}; stop that replica first"
            raise FedanswerError("already_running", message)
    write_config(config_file, config := replace(config, slot=slot))
    return config


def wait_until_ready(config: ReplicaConfig, timeout_s: float) -> None:
    """Return once the replica's enclaves are ready, or raise FedanswerError with their cause."""
    deadline_s = time.monotonic() + timeout_s
    for _, address in config.list_enclaves():
        while (status := asyncio.run(fetch_enclave_status(address))).state != "ready":
            if CONSENT_CAUSE in status.waiting_for or time.monotonic() >= deadline_s:
                raise FedanswerError("unavailable", _describe_wait(address, status))
            time.sleep(POLL_INTERVAL_S)


def _describe_wait(address: str, status: EnclaveStatus) -> str:
    if status.state == "unreachable":
        return (
            f"No enclave runs at {address=}. Check that `fedanswer replica run` does, and its log"
        )
    message = f"The enclave at {address=} keeps running, and waits for {status.waiting_for}"
    if CONSENT_CAUSE in status.waiting_for:
        message += ". That can lose answers: propose --allow-empty-start-until"
    return message
