"""Routes members' follow-up envelopes, which it cannot decrypt, in memory. Sans-IO."""

from collections import deque
from typing import NamedTuple

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.envelopes import (
    ENVELOPE_FRAME,
    MAX_HELD_INTERVALS,
    NO_ADDRESS,
    PAIR_GAP_INTERVALS,
    compute_address,
    get_exchange_interval_s,
)
from fedanswer.common.protocol.policy import Policy

MAX_ENVELOPES_PER_GAP = 2 * PAIR_GAP_INTERVALS  # Of one sender: twice the rate of a correct one.

_EMPTY_FRAME = ENVELOPE_FRAME.pack(NO_ADDRESS, 0, b"")


class _Envelope(NamedTuple):
    received_at_s: float
    sender: bytes
    recipient: bytes
    content: bytes


class EnvelopeRouter:
    """It may drop any envelope: the sender repeats one until its recipient acknowledges it."""

    def __init__(self) -> None:
        self._recent: deque[_Envelope] = deque()  # Oldest first, whether delivered or not.
        self._queues: dict[bytes, deque[_Envelope]] = {}  # By recipient.
        self._sent: dict[bytes, deque[tuple[float, bytes]]] = {}  # Times and recipients.

    def exchange_envelope(
        self, member: str, frame: bytes, policy: Policy, now_s: float, unix_time_s: float
    ) -> bytes:
        """Take the frame of `member`, and return the frame with its oldest waiting envelope."""
        if len(frame) != ENVELOPE_FRAME.size:
            raise ProtocolError("malformed_message", f"An envelope has size={len(frame)}")
        interval_s, address = get_exchange_interval_s(policy), compute_address(member)
        self._expire_envelopes(now_s - MAX_HELD_INTERVALS * interval_s)
        if not policy.members_by_name[member].is_active(unix_time_s):
            return _EMPTY_FRAME
        recipient, _, content = ENVELOPE_FRAME.unpack(frame)
        if recipient != NO_ADDRESS:
            self._add_envelope(_Envelope(now_s, address, recipient, content), interval_s)
        if not (envelope := self._pop_envelope(address)):
            return _EMPTY_FRAME
        held_intervals = (now_s - envelope.received_at_s) / interval_s
        return ENVELOPE_FRAME.pack(envelope.sender, held_intervals, envelope.content)

    def _add_envelope(self, envelope: _Envelope, interval_s: float) -> None:
        """A sender's own rate alone decides, so a refusal tells it nothing about others."""
        sent = self._sent.setdefault(envelope.sender, deque(maxlen=MAX_ENVELOPES_PER_GAP))
        since_s = envelope.received_at_s - PAIR_GAP_INTERVALS * interval_s
        recent = [recipient for time_s, recipient in sent if time_s > since_s]
        if len(recent) < MAX_ENVELOPES_PER_GAP and envelope.recipient not in recent:
            sent.append((envelope.received_at_s, envelope.recipient))
            self._recent.append(envelope)
            self._queues.setdefault(envelope.recipient, deque()).append(envelope)

    def _pop_envelope(self, recipient: bytes) -> _Envelope | None:
        if not (queue := self._queues.get(recipient)):
            return None
        if len(queue) == 1:
            del self._queues[recipient]
        return queue.popleft()

    def _expire_envelopes(self, before_s: float) -> None:
        while self._recent and self._recent[0].received_at_s < before_s:
            envelope = self._recent.popleft()
            if (queue := self._queues.get(envelope.recipient)) and queue[0] is envelope:
                self._pop_envelope(envelope.recipient)
