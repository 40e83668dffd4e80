"""Dispatch the messages of the links that silos and other aggregators dial."""

import asyncio
from collections.abc import Callable

from fedanswer.common.errors import ProtocolError
from fedanswer.common.network.links import Link
from fedanswer.common.network.session import Peer, VerifiedMember
from fedanswer.common.protocol.encoding import Buffer, decode_message
from fedanswer.common.protocol.fanout import Confirmation, FanoutKind
from fedanswer.enclave.aggregator.key_manager import KeyManager
from fedanswer.enclave.aggregator.leaf import Leaf
from fedanswer.enclave.aggregator.peer_messages import PeerKind
from fedanswer.enclave.aggregator.root import Root
from fedanswer.enclave.aggregator.sessions import SiloSessions

_BATCH_RESPONSE_KINDS = frozenset(
    {FanoutKind.ACKNOWLEDGMENT, FanoutKind.DEFERRAL, FanoutKind.REPLY}
)


class InboundLinks:
    """The LinkHandler of the aggregator's listener."""

    def __init__(
        self, sessions: SiloSessions, leaf: Leaf, root: Root, key_manager: KeyManager
    ) -> None:
        self._sessions = sessions
        self._leaf = leaf
        self._root = root
        self._key_manager = key_manager

    def handle_open(self, link: Link) -> None:
        if isinstance(link.peer, VerifiedMember):
            self._sessions.open_session(link, link.peer.name)
        elif link.peer.role != "aggregator":
            raise ProtocolError("wrong_role", f"role={link.peer.role} cannot dial an aggregator")

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        session = self._sessions.by_link.get(link)
        if session is None:
            if kind == PeerKind.KEY_REQUEST:
                self._key_manager.handle_message(link, kind, payload)
            else:
                self._leaf.handle_root_message(link, kind, payload)
        elif kind in _BATCH_RESPONSE_KINDS:
            self._leaf.handle_silo_response(session, kind, payload)
        elif kind == FanoutKind.CONFIRMATION:
            confirmation = decode_message(payload, Confirmation)
            self._root.record_confirmation(session.member)
            self._sessions.freshness.add_confirmation(session.member, link, confirmation)
        else:
            self._sessions.handle_message(session, kind, payload)

    def handle_close(self, link: Link) -> None:
        if session := self._sessions.by_link.get(link):
            self._sessions.close_session(session)
        else:
            self._leaf.handle_root_close(link)


class LocalLink:
    """One direction of the link between an aggregator's own root and leaf."""

    queued_bytes = 0
    reverse: "LocalLink"

    def __init__(self, peer: Peer, handle_message: Callable[..., None]) -> None:
        self.peer = peer
        self._handle_message = handle_message

    def send(self, kind: int, payload: Buffer = b"") -> None:
        asyncio.get_running_loop().call_soon(self._handle_message, self.reverse, kind, payload)

    def close(self) -> None:
        """It lasts as long as the process."""


def connect_own_leaf(own: Peer, root: Root, leaf: Leaf) -> None:
    to_leaf, to_root = LocalLink(own, leaf.handle_root_message), LocalLink(own, root.handle_message)
    to_leaf.reverse, to_root.reverse = to_root, to_leaf
    root.handle_open(to_leaf)
