"""The role of one process of a pair: it answers its peer, and decides when to take over."""

import math
import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from fedanswer.common.config import parse_address
from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.replication.streams import RecordKey
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.tickets import (
    EMPTY_DISK_TICKET,
    create_void_ticket,
    is_owner_ticket,
    is_void_ticket,
)
from fedanswer.member.silo.standby import messages
from fedanswer.member.silo.standby.approvals import store_approval
from fedanswer.member.silo.standby.channel import Channel
from fedanswer.member.silo.standby.client import (
    STORE_PROBE_TIMEOUT_S,
    can_peer_reach_stores,
    fetch_pair_status,
    get_pair_addresses,
)
from fedanswer.member.silo.standby.loaded_segments import LoadedSegments
from fedanswer.member.silo.standby.missing_documents import send_documents
from fedanswer.member.silo.standby.readiness import Readiness
from fedanswer.member.silo.standby.replica import Replica, remove_account_logs
from fedanswer.member.silo.standby.ticket_file import read_ticket, write_ticket

# Well above the primary's REPLY_TIMEOUT_S, so that in a partition it revokes the ticket first.
SILENCE_TIMEOUT_S = 3.0
MAX_PEER_START_S = 60.0
PEER_PROBE_INTERVAL_S = 3.0
REVIEW_INTERVAL_S = 0.2
MAX_CONNECTIONS = 32
BOOT_END_TIMEOUT_S = 120.0  # After a handover. A merge in progress may need this long.


class ActiveBoot(NamedTuple):
    """Thread-safe functions of a silo. `get_problem` returns `Replicator.problem`."""

    is_recovered: Callable[[], bool]
    get_problem: Callable[[], str]
    flush_state: Callable[[], bool]
    end_boot: Callable[[], object]


class Takeover(NamedTuple):
    """A boot in a pair. It is unconditional without a `ticket`."""

    pair: "Pair"
    config: SiloConfig
    ticket: RecordKey | None


@dataclass
class _Session:
    id: bytes
    channels: list[Channel]
    replica: Replica
    is_in_sync: bool = False
    has_ended: bool = False
    transfer_lock: threading.Lock = field(default_factory=threading.Lock)

    def close(self) -> None:
        self.has_ended = True
        for channel in self.channels:
            channel.disconnect()


class Pair:
    """The main thread alternates `wait_for_takeover` with a boot, and holds the data directory."""

    def __init__(
        self,
        config: SiloConfig,
        read_config: Callable[[], SiloConfig],
        probe_service: Callable[[SiloConfig, float, bool], bool],
    ) -> None:
        self._probe_service = probe_service  # See `can_reach_stores`.
        self.is_stopping = False
        self.boot: ActiveBoot | None = None
        self.segments = LoadedSegments(config)
        self._config = self._boot_config = config
        self._create_readiness = partial(Readiness, config, read_config, self.segments)
        self._replica: Replica | None = None  # Of the last session since a boot.
        address, self._peer_address = get_pair_addresses(config)
        self._lock = threading.Lock()
        self._wakeup = threading.Event()
        self._probe_lock, self._peer_isolated_at_s = threading.Lock(), -math.inf
        self._session: _Session | None = None
        self._is_passive = True  # No boot has the disk open.
        self._is_serving = self._is_forced = False
        self._start_timeout_s = 0.0
        self._stale_ticket: RecordKey | None = None
        self._ticket = read_ticket(config)
        # When both start, the one that was active goes first.
        is_first = is_owner_ticket(self._ticket) or self._ticket == EMPTY_DISK_TICKET
        delay_s = 0 if is_first else SILENCE_TIMEOUT_S
        self._attempt_at_s = time.monotonic() + delay_s
        family, *_, endpoint = socket.getaddrinfo(*parse_address(address))[0]
        try:
            self._listener = socket.create_server(endpoint, family=family)
        except OSError as error:
            message = f"Cannot listen on replication_address={address}: {error.strerror}"
            raise FedanswerError("invalid_config", message) from None
        self._readiness = self._create_readiness()
        threading.Thread(target=self._accept_forever, name="pair", daemon=True).start()

    def wait_for_takeover(self) -> Takeover | None:
        """Return the next boot, or None at a stop. No session writes after this."""
        peer_started_at_s = math.inf
        while not self.is_stopping:
            self._wakeup.clear()
            is_due = self._is_forced
            if not (self._session or self._is_stale) and time.monotonic() >= self._attempt_at_s:
                peer = fetch_pair_status(self._config, self._peer_address)
                role, now_s = peer.role if peer else "passive", time.monotonic()
                peer_started_at_s = (
                    min(peer_started_at_s, now_s) if role == "starting" else math.inf
                )
                timeout_s = max(MAX_PEER_START_S, peer.start_timeout_s if peer else 0)
                is_due |= role == "passive" or now_s - peer_started_at_s > timeout_s
                if now_s - peer_started_at_s > PEER_PROBE_INTERVAL_S:
                    is_due |= now_s - self._peer_isolated_at_s < PEER_PROBE_INTERVAL_S
                    if not is_due and self._probe_lock.acquire(blocking=False):
                        threading.Thread(target=self._probe_peer, daemon=True).start()
            with self._lock:
                if is_due and not self._session and (config := self._load_config()):
                    return self._start_takeover(config)
            self._wakeup.wait(REVIEW_INTERVAL_S)
        self._readiness.close()
        return None

    def _load_config(self) -> SiloConfig | None:
        """An invalid silo.toml may be meant to disclose less than the last valid one."""
        try:
            return self._readiness.load_config()
        except FedanswerError:
            return None

    def _start_takeover(self, config: SiloConfig) -> Takeover:
        is_forced, self._is_passive, self._is_forced = self._is_forced, False, False
        self._start_timeout_s = self._readiness.estimate_adoption_timeout_s()
        self._is_serving, self._boot_config = True, config
        self._readiness.close()
        if replica := self._replica:
            replica.repair_catalog()
        self._replica, self._ticket = None, read_ticket(config)  # The disk may have been emptied.
        log_event("takeover_started", is_forced=is_forced)
        return Takeover(self, config, None if is_forced else self._ticket)

    def become_passive(self, is_stale: bool) -> None:
        """Call this once a boot has closed the disk. `is_stale` means that its ticket failed."""
        with self._lock:
            self._stale_ticket = self._ticket if is_stale else None
            self._ticket = read_ticket(self._config)
            self._is_passive, self._readiness = True, self._create_readiness()
            self.yield_to_peer()
            self._attempt_at_s = time.monotonic() + SILENCE_TIMEOUT_S
        log_event("silo_passive", is_stale=is_stale)

    def hand_over(self) -> None:
        """Yield, and exit if a thread that hangs keeps this process from becoming the standby."""
        self.yield_to_peer()
        readiness = self._readiness

        def exit_if_hung() -> None:
            if self._readiness is readiness:  # `become_passive` replaces it.
                log_event("boot_end_timed_out")
                os._exit(1)

        timer = threading.Timer(BOOT_END_TIMEOUT_S, exit_if_hung)
        timer.daemon = True
        timer.start()

    def yield_to_peer(self) -> None:
        """Call this before the boot's session ends, so that the peer takes over at once."""
        self._is_serving, self.boot = False, None

    @property
    def _is_stale(self) -> bool:
        return self._ticket == self._stale_ticket or is_void_ticket(self._ticket)

    def _probe_peer(self) -> None:
        """Record whether only this process reaches the stores, and then release `_probe_lock`.

        That takes seconds, which must not delay a takeover.
        """
        try:
            if (
                not can_peer_reach_stores(self._config)
                and self._can_reach_stores()
                and not can_peer_reach_stores(self._config)
            ):
                self._peer_isolated_at_s = time.monotonic()
            time.sleep(PEER_PROBE_INTERVAL_S)
        finally:
            self._probe_lock.release()

    def _can_reach_stores(self, needs_aggregator: bool = False) -> bool:
        config = self._load_config()
        return bool(config and self._probe_service(config, STORE_PROBE_TIMEOUT_S, needs_aggregator))

    def _get_status(self) -> messages.PairStatus:
        session, boot = self._session, self.boot
        config = self._boot_config if self._is_serving else self._load_config()
        digest = config.disclosure.compute_digest() if config else b""
        create_status = partial(
            messages.PairStatus, disclosure_digest=digest, link_version=messages.DIGEST_LINK_VERSION
        )
        if boot and boot.is_recovered():
            return create_status("active", boot.get_problem())
        if self._is_serving:
            problem = "waits for this silo's recovery"
            return create_status("starting", problem, start_timeout_s=self._start_timeout_s)
        if session and session.is_in_sync:
            return create_status("passive", self._readiness.describe_problem())
        if session:
            return create_status("passive", "is catching up")
        problem = "waits for the active silo" if config else self._readiness.describe_problem()
        return create_status("passive", problem, self._is_stale, self._ticket)

    def _accept_forever(self) -> None:
        free_slots = threading.Semaphore(MAX_CONNECTIONS)

        def serve_connection(connection: socket.socket) -> None:
            try:
                with connection, suppress(ConnectionError, TimeoutError):
                    connection.settimeout(SILENCE_TIMEOUT_S)
                    self._serve_channel(Channel(connection, self._config, is_dialer=False))
            except (OSError, FedanswerError) as error:
                log_error("replication_failed", error)
            finally:
                free_slots.release()

        while free_slots.acquire():
            try:
                connection, _ = self._listener.accept()
            except OSError as error:
                log_error("accept_failed", error)
                free_slots.release()
                time.sleep(REVIEW_INTERVAL_S)
            else:
                threading.Thread(target=serve_connection, args=[connection], daemon=True).start()

    def _serve_channel(self, channel: Channel) -> None:
        match opening := channel.receive_message(messages.Opening):
            case messages.GetPairStatus():
                channel.send_message(self._get_status())
            case messages.SwitchOver():
                channel.send_message(self._switch_over())
            case messages.ForceTakeover():
                channel.send_message(self._force_takeover())
            case messages.ProbeStores():
                channel.send_message(self._can_reach_stores(opening.needs_aggregator))
            case messages.FlushState():
                channel.send_message(self._flush_state())
            case messages.StoreApproval():
                channel.send_message(store_approval(self._config, opening))
            case messages.ReadDocuments():
                send_documents(self._config, channel, opening)
            case messages.OpenSession():
                self._serve_session(channel, opening)
            case messages.OpenTransfer():
                self._serve_transfers(channel, opening.session_id)

    def _flush_state(self) -> bool:
        return bool((boot := self.boot) and boot.is_recovered() and boot.flush_state())

    def _switch_over(self) -> str:
        self._flush_state()
        boot, status = self.boot, self._get_status()
        if not boot or status.role != "active":
            return "Neither silo is active"
        if status.problem:
            return f"The standby {status.problem}"
        boot.end_boot()
        return ""

    def _force_takeover(self) -> str:
        with self._lock:
            if self._session or not self._is_passive:
                return "One silo is already active or starting. Switch over without --force"
            if not self._load_config():
                return f"This silo {self._readiness.describe_problem()}"
            self._is_forced = True
        self._wakeup.set()
        return ""

    def _serve_session(self, channel: Channel, opening: messages.OpenSession) -> None:
        session = _Session(opening.session_id, [channel], Replica(self._config, self.segments))
        with self._lock:
            is_free = self._is_passive and not (self._session or self._is_forced)
            if is_accepted := is_free and opening.stream >= self._ticket.stream:
                self._session, self._replica = session, session.replica
        if not is_accepted:
            return channel.send_message(False)
        try:
            if is_owner_ticket(self._ticket):
                remove_account_logs(self._config)
            self._store_ticket(create_void_ticket(opening.stream))
            channel.send_message(True)
            while True:
                if transfer := channel.receive_message(messages.WriteRecords | None):
                    session.replica.write_records(transfer)
                channel.send_message(None)
        finally:
            session.close()
            with session.transfer_lock, self._lock:
                self._session, self._attempt_at_s = None, 0
                self._readiness.set_documents_current(False)
            self._wakeup.set()

    def _serve_transfers(self, channel: Channel, session_id: bytes) -> None:
        if not (session := self._session) or session.id != session_id:
            return
        channel.connection.settimeout(None)  # The other channel detects silence, and ends this.
        session.channels.append(channel)
        with session.transfer_lock, closing(session):
            if session.has_ended:
                return
            channel.send_message(session.replica.list_inventory())
            while True:
                transfer = channel.receive_message(messages.Transfer)
                channel.send_message(self._apply_transfer(session, transfer))

    def _apply_transfer(self, session: _Session, transfer: messages.Transfer) -> object:
        replica = session.replica
        if isinstance(transfer, messages.ReviewStandby):
            replica.check_files()
            differences = replica.list_trust_differences(transfer.trust_digest)
            return messages.Review(self._readiness.describe_problem(), differences)
        result = replica.apply_transfer(transfer)
        if isinstance(transfer, messages.Commit):
            replica.check_files(is_complete=bool(transfer.ticket))
            if transfer.ticket:
                self._store_ticket(transfer.ticket)
                session.is_in_sync = True
                self._readiness.set_documents_current(True)
        return result

    def _store_ticket(self, ticket: RecordKey) -> None:
        write_ticket(self._config, ticket)
        self._ticket = ticket
