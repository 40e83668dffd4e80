"""The record of the one proposal that a member signs for each policy version."""

from fedanswer.common.config import read_json, write_json
from fedanswer.common.directories import lock_directory
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.proposals import Approval
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.standby.client import (
    flush_active_process,
    is_active_without_flush,
    send_approval,
)
from fedanswer.member.silo.standby.messages import StoreApproval


def _has_other_approval(config: SiloConfig, request: StoreApproval) -> bool:
    if request.is_superseding or not (path := config.trust_directory / request.file_name).exists():
        return False
    return read_json(path, Approval) != request.approval


def store_approval(config: SiloConfig, request: StoreApproval) -> bool:
    """Return False, and store nothing, if this machine has another approval of that version."""
    with lock_directory(config.trust_directory):
        if _has_other_approval(config, request):
            return False
        write_json(config.trust_directory / request.file_name, request.approval)
    return True


def record_approval(config: SiloConfig, request: StoreApproval) -> None:
    """Raise FedanswerError unless no machine has signed, or can sign, another of that version.

    The peer stores the record too. If it does not respond, only the active process's machine may
    sign: the peer can then become active only through a catch-up, which copies the record.
    """

    def require_no_other(is_only_approval: bool) -> None:
        if not is_only_approval:
            raise FedanswerError(
                "already_signed",
                f"You signed another proposal for version={request.version}, and two could split "
                "the consortium; pass --supersede only if the other cannot reach its threshold",
            )

    def require_active_process() -> None:
        address = config.replication_address or ""
        is_active = is_active_without_flush(config, address) or flush_active_process(
            config, address
        )
        if not (is_active or request.is_superseding):
            raise FedanswerError(
                "unavailable",
                f"No upgraded silo responds at peer_address={config.peer_address}, and none is "
                "active here. Sign where the silo is active, or pass --supersede if no other "
                f"proposal for version={request.version} is signed on that machine",
            )

    require_no_other(not _has_other_approval(config, request))
    if not (config.peer_address and config.service_id):
        require_no_other(store_approval(config, request))
    elif (is_stored := send_approval(config, request)) is not None:
        require_no_other(is_stored and store_approval(config, request))
    else:
        require_active_process()  # A refusal leaves no record.
        require_no_other(store_approval(config, request))
        require_active_process()
