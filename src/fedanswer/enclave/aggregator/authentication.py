"""Sans-IO decryption and authentication of clients' expiring, single-use requests."""

import heapq
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import decrypt_record
from fedanswer.common.errors import FedanswerError, ProtocolError, RefusalError, VerificationError
from fedanswer.common.protocol.credentials import Credential, RevocationSet, verify_member_signature
from fedanswer.common.protocol.encoding import compute_digest, decode_message, remove_padding
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.requests import (
    MAX_CLOCK_SKEW_S,
    SESSION_HEADER_BYTES,
    AnswerList,
    Ask,
    Envelope,
    Refusal,
    Request,
    SavedAnswer,
    SessionGrant,
    WaitForMissed,
)
from fedanswer.common.protocol.signatures import Signed, verify_signature
from fedanswer.enclave.aggregator.query import Responder

MAX_CACHED_SESSIONS = 8192
# A request key is current for one interval and accepted for another. Then it is dropped.
REQUEST_KEY_INTERVAL_S = 300.0


@dataclass(slots=True, repr=False)
class ClientSession:
    """A decrypted session header. `credential` is set once both of its signatures are verified."""

    header: bytes
    envelope: Envelope
    grant: SessionGrant
    request_key: bytes
    credential: Credential | None = None
    issuer_key: bytes = b""


class Authenticator:
    """Accepts each request to one of its ephemeral request keys, which `keys` signs, at most once.

    Only signatures are cached, until the policy changes. Expiry, revocation and membership are
    checked for every request.
    """

    def __init__(self, chain: PolicyChain, keys: PrivateKeys, revocations: RevocationSet) -> None:
        self._chain = chain
        self._keys = keys
        self._revocations = revocations
        self._request_keys = [PrivateKeys.generate()]  # The newest is first.
        self._rotated_at_s: float | None = None
        self._confirmed_time_s = 0.0
        self._sessions = OrderedDict[bytes, ClientSession]()  # The verified ones, by header.
        self._used_digests: set[bytes] = set()
        self._expiry_heap: list[tuple[float, bytes]] = []
        self._forgotten_until_s = 0.0
        chain.listeners.append(self._sessions.clear)

    def sign_request_key(self) -> Signed:
        return self._keys.sign_bytes("request key", self._request_keys[0].encryption_key)

    def rotate_request_key_if_due(self, monotonic_s: float) -> None:
        if self._rotated_at_s is None:
            self._rotated_at_s = monotonic_s
        elif monotonic_s - self._rotated_at_s >= REQUEST_KEY_INTERVAL_S:
            self._rotated_at_s = monotonic_s
            self._request_keys = [PrivateKeys.generate(), self._request_keys[0]]
            self._sessions.clear()

    def record_confirmed_time(self, time_s: float) -> None:
        """Judge expiry no earlier than at `time_s`, which silos checked against their clocks."""
        self._confirmed_time_s = max(self._confirmed_time_s, time_s)

    def has_verified_session(self, payload: bytes) -> bool:
        return payload[:SESSION_HEADER_BYTES] in self._sessions

    def decrypt_request(self, payload: bytes) -> tuple[ClientSession, Request]:
        """Return the arguments of `authenticate`, which anyone could have written."""
        header = payload[:SESSION_HEADER_BYTES]
        session = self._sessions.get(header) or self._decrypt_header(header)
        key, ciphertext = session.grant.session_key, payload[SESSION_HEADER_BYTES:]
        encoded = remove_padding(decrypt_record(key, "request", ciphertext))
        return session, decode_message(encoded, Request)

    def authenticate(self, session: ClientSession, request: Request, now_s: float) -> Credential:
        """Return the credential that granted `session`, or raise RefusalError."""
        try:
            credential = session.credential = session.credential or self._verify_session(session)
        except (ProtocolError, VerificationError) as error:
            raise RefusalError("invalid_credential", error.message) from None
        self._sessions[session.header] = session
        self._sessions.move_to_end(session.header)
        if len(self._sessions) > MAX_CACHED_SESSIONS:
            self._sessions.popitem(last=False)
        self._consume_request(session, request, now_s)
        self.authorize(session, request, now_s)
        return credential

    def authorize(self, session: ClientSession, request: Request, now_s: float) -> None:
        """Raise FedanswerError unless the current policy and revocations allow `request`."""
        now_s = max(now_s, self._confirmed_time_s)
        credential, policy = session.credential, self._chain.get_unexpired(now_s)
        member = policy.members_by_name.get(credential.member) if credential else None
        if not (credential and member and member.signing_key == session.issuer_key):
            raise RefusalError("invalid_credential", "The credential's issuer is not on the roster")
        self._revocations.authorize_person(credential, request.investigator, now_s)
        if credential.role not in ("investigator", "auditor"):
            raise RefusalError(
                "forbidden", f"role={credential.role} is valid only at a silo's desk"
            )
        if isinstance(request.operation, Ask | WaitForMissed):
            if credential.role == "auditor":
                raise RefusalError("forbidden", "An auditor's credential cannot ask")
            if not member.is_active(now_s):
                message = f"member={credential.member} is suspended or its registration has lapsed"
                raise RefusalError("member_inactive", message)

    def _decrypt_header(self, header: bytes) -> ClientSession:
        try:
            padded = (keys := self._request_keys[0]).decrypt("session header", header)
        except VerificationError:
            padded = (keys := self._request_keys[-1]).decrypt("session header", header)
        envelope = decode_message(remove_padding(padded), Envelope)
        grant = decode_message(envelope.grant.body, SessionGrant)
        return ClientSession(header, envelope, grant, keys.encryption_key)

    def _verify_session(self, session: ClientSession) -> Credential:
        signed = session.envelope.credential
        credential = decode_message(signed.body, Credential)
        verify_member_signature(self._chain.current, credential.member, "credential", signed)
        if credential.service_id != self._chain.service_id:
            raise VerificationError("wrong_service", "The credential is for another service")
        verify_signature(credential.public_key, "session grant", session.envelope.grant)
        session.issuer_key = self._chain.current.members_by_name[credential.member].signing_key
        return credential

    def _consume_request(self, session: ClientSession, request: Request, now_s: float) -> None:
        grant = session.grant
        while self._expiry_heap and self._expiry_heap[0][0] < now_s - MAX_CLOCK_SKEW_S:
            self._forgotten_until_s, expired = heapq.heappop(self._expiry_heap)
            self._used_digests.remove(expired)
        # _forgotten_until_s keeps a clock that is set back from reviving a forgotten request.
        is_fresh = abs(now_s - request.issued_at_s) <= MAX_CLOCK_SKEW_S
        if not is_fresh or request.issued_at_s <= self._forgotten_until_s:
            message = f"The request is more than {MAX_CLOCK_SKEW_S:.0f} s from the enclave's clock"
            raise RefusalError("request_expired", message)
        if not grant.covers_time(request.issued_at_s):
            raise RefusalError("request_expired", "The request is outside its session's lifetime")
        # A digest, because the key would decrypt a recorded response for as long as it is kept.
        digest = compute_digest(request.response_key)
        if digest in self._used_digests or grant.recipient_key != session.request_key:
            raise RefusalError("request_replayed", "The request is used, or for another enclave")
        self._used_digests.add(digest)
        heapq.heappush(self._expiry_heap, (request.issued_at_s, digest))


@dataclass(slots=True, repr=False)
class AuthorizedResponder(Responder):
    """Repeats `authorize` before an answer leaves, after silos have sent what they know."""

    authorize: Callable[[], None]

    def send_result(
        self, result: SavedAnswer | AnswerList | Refusal, record_capacity: int = 0
    ) -> None:
        if not isinstance(result, Refusal):
            try:
                self.authorize()
            except FedanswerError as error:
                result = Refusal(error.code, error.message)
        Responder.send_result(self, result, record_capacity)
