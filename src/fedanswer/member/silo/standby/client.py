"""Ask the processes of a pair for their roles, and change those."""

import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from typing import Any

from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.reads import LedgerListing
from fedanswer.member.silo.ledger.tickets import check_ticket
from fedanswer.member.silo.standby import messages
from fedanswer.member.silo.standby.channel import Channel

PROBE_TIMEOUT_S = 1.0
STORE_PROBE_TIMEOUT_S = 2.0
FLUSH_TIMEOUT_S = 25.0  # It covers a failed transfer, and the ticket's revocation.
APPROVAL_TIMEOUT_S = 10.0
SWITCH_TIMEOUT_S = 300.0
POLL_INTERVAL_S = 0.05
PREPARATION_POLL_INTERVAL_S = 0.25
MAX_UNREPORTED_POLLS = 8

_PREPARING_REFUSAL = f"The standby {messages.PREPARING_PROBLEM}"


def _call_process(
    config: SiloConfig,
    address: str,
    request: object,
    result_type: Any,
    timeout_s: float = PROBE_TIMEOUT_S,
) -> Any:
    try:
        with closing(Channel.connect(address, config, timeout_s)) as channel:
            return channel.call_peer(request, result_type)
    except OSError as error:
        raise FedanswerError("unavailable", f"No silo responds at {address}: {error}") from None


def fetch_pair_status(config: SiloConfig, address: str) -> messages.PairStatus | None:
    """Return None unless a process of this member responds at `address`."""
    try:
        status = _call_process(config, address, messages.GetPairStatus(), messages.PairStatus)
    except FedanswerError:
        return None
    return status  # type: ignore[no-any-return]


def flush_pair_state(config: SiloConfig) -> None:
    """Return once both trust directories have each other's files, if the standby is in sync."""
    for address in filter(None, (config.replication_address, config.peer_address)):
        if _is_active(config, address):
            flush_active_process(config, address)  # If it fails, the next session copies them.
            return


def flush_active_process(config: SiloConfig, address: str) -> bool:
    """Return the result of FlushState, or False if no process responds at `address`."""
    with suppress(FedanswerError):
        return bool(_call_process(config, address, messages.FlushState(), bool, FLUSH_TIMEOUT_S))
    return False


def is_active_without_flush(config: SiloConfig, address: str) -> bool:
    """Return whether the process is active and of link version 7, which copies no trust files."""
    status = fetch_pair_status(config, address)
    return bool(
        status and status.role == "active" and status.link_version < messages.DIGEST_LINK_VERSION
    )


def send_approval(config: SiloConfig, request: messages.StoreApproval) -> bool | None:
    """Return the peer's result, or None if it does not respond or is of link version 7."""
    address = config.peer_address or ""
    with suppress(FedanswerError):
        return bool(_call_process(config, address, request, bool, APPROVAL_TIMEOUT_S))
    return None


def describe_rule_difference(statuses: Iterable[messages.PairStatus | None]) -> str:
    """Return an empty string unless a takeover would change what the silo discloses."""
    digests = {status.disclosure_digest for status in statuses if status} - {b""}
    return "The two processes have different [disclosure] rules" if len(digests) > 1 else ""


def can_peer_reach_stores(config: SiloConfig, needs_aggregator: bool = False) -> bool:
    address, timeout_s = config.peer_address or "", STORE_PROBE_TIMEOUT_S + PROBE_TIMEOUT_S
    try:
        request = messages.ProbeStores(needs_aggregator)
        return bool(_call_process(config, address, request, bool, timeout_s))
    except FedanswerError:
        return False


def offer_takeover(config: SiloConfig, listing: LedgerListing) -> bool | None:
    """Return whether the peer takes over, which it does if its ticket holds in `listing`.

    Return None if it is not running, or is still starting.
    """
    address = config.peer_address or ""
    if not (status := fetch_pair_status(config, address)) or status.role == "starting":
        return None
    if not status.ticket:
        return False
    try:
        check_ticket(status.ticket, listing)
        return not _call_process(config, address, messages.ForceTakeover(), str)
    except FedanswerError:
        return False


def get_pair_addresses(config: SiloConfig) -> tuple[str, str]:
    """Return this machine's address, and then its peer's."""
    if not (config.replication_address and config.peer_address):
        message = "A standby needs both replication_address and peer_address in silo.toml"
        raise UsageError("invalid_config", message)
    return config.replication_address, config.peer_address


def switch_over(
    config: SiloConfig, is_forced: bool = False, report_wait: Callable[[], None] = lambda: None
) -> str:
    """Return the address of the process that has become active.

    If `is_forced`, this machine's process takes over even if it is out of sync. Otherwise this
    waits for as long as the standby builds an index, and calls `report_wait` once.
    """
    target, source = get_pair_addresses(config)
    if is_forced:
        refusal = _call_process(config, target, messages.ForceTakeover(), str)
    else:
        if _is_active(config, target):
            source, target = target, source
        poll_count = 0
        while (refusal := _request_switch_over(config, source, target)) == _PREPARING_REFUSAL:
            time.sleep(PREPARATION_POLL_INTERVAL_S)
            if (poll_count := poll_count + 1) == MAX_UNREPORTED_POLLS:
                report_wait()
    if refusal:
        raise FedanswerError("out_of_sync", refusal)
    deadline_s = time.monotonic() + SWITCH_TIMEOUT_S
    while not _is_active(config, target):
        if time.monotonic() > deadline_s:
            message = f"The silo at {target} is not active after {SWITCH_TIMEOUT_S=}; see its log"
            raise FedanswerError("unavailable", message)
        time.sleep(POLL_INTERVAL_S)
    return target


def _request_switch_over(config: SiloConfig, source: str, target: str) -> str:
    """Return the refusal, if any. An active process of link version 7 ignores a problem."""
    status = fetch_pair_status(config, target)
    if status and status.problem and _is_active(config, source):
        return f"The standby {status.problem}"
    return str(_call_process(config, source, messages.SwitchOver(), str, FLUSH_TIMEOUT_S))


def _is_active(config: SiloConfig, address: str) -> bool:
    status = fetch_pair_status(config, address)
    return bool(status and status.role == "active")
