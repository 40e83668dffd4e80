"""Sans-IO decryption and authentication of clients' expiring, single-use requests."""

import heapq
from dataclasses import dataclass
from functools import lru_cache

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import decrypt_record
from fedanswer.common.errors import ProtocolError, RefusalError, VerificationError
from fedanswer.common.protocol.credentials import Credential, RevocationSet, verify_member_signature
from fedanswer.common.protocol.encoding import compute_digest, decode_message, remove_padding
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.requests import (
    MAX_CLOCK_SKEW_S,
    SESSION_HEADER_BYTES,
    Ask,
    Envelope,
    Request,
    SessionGrant,
)
from fedanswer.common.protocol.signatures import verify_signature

MAX_CACHED_SESSIONS = 8192


@dataclass(slots=True, repr=False)
class ClientSession:
    """A decrypted session header. `credential` is set once both of its signatures are verified."""

    envelope: Envelope
    grant: SessionGrant
    credential: Credential | None = None


class Authenticator:
    """Accepts each request that is addressed to `keys` at most once.

    Only signatures are cached, until the policy changes. Expiry, revocation and membership are
    checked for every request.
    """

    def __init__(self, chain: PolicyChain, keys: PrivateKeys, revocations: RevocationSet) -> None:
        self._chain = chain
        self._keys = keys
        self._revocations = revocations
        self._get_session = lru_cache(MAX_CACHED_SESSIONS)(self._decrypt_header)
        self._used_digests: set[bytes] = set()
        self._expiry_heap: list[tuple[float, bytes]] = []
        self._forgotten_until_s = 0.0
        chain.listeners.append(self._get_session.cache_clear)

    def decrypt_request(self, payload: bytes) -> tuple[ClientSession, Request]:
        """Return the arguments of `authenticate`, which anyone could have written."""
        session = self._get_session(payload[:SESSION_HEADER_BYTES])
        key, ciphertext = session.grant.session_key, payload[SESSION_HEADER_BYTES:]
        encoded = remove_padding(decrypt_record(key, "request", ciphertext))
        return session, decode_message(encoded, Request)

    def authenticate(self, session: ClientSession, request: Request, now_s: float) -> Credential:
        """Return the credential that granted `session`, or raise RefusalError."""
        try:
            credential = session.credential = session.credential or self._verify_session(session)
        except (ProtocolError, VerificationError) as error:
            raise RefusalError("invalid_credential", error.message) from None
        self._consume_request(session.grant, request, now_s)
        if not now_s < credential.expires_at_s:
            raise RefusalError("credential_expired", "The credential has expired")
        if credential.investigator not in (None, request.investigator):
            message = f"The credential is valid only for investigator={credential.investigator!r}"
            raise RefusalError("forbidden", message)
        if self._revocations.is_revoked(credential, request.investigator):
            message = f"member={credential.member} revoked this credential or investigator"
            raise RefusalError("credential_revoked", message)
        if isinstance(request.operation, Ask):
            if credential.role == "auditor":
                raise RefusalError("forbidden", "An auditor's credential cannot ask")
            if not self._chain.current.members_by_name[credential.member].is_active(now_s):
                message = f"member={credential.member} is suspended or its registration has lapsed"
                raise RefusalError("member_inactive", message)
        return credential

    def _decrypt_header(self, header: bytes) -> ClientSession:
        encoded = remove_padding(self._keys.decrypt("session header", header))
        envelope = decode_message(encoded, Envelope)
        return ClientSession(envelope, decode_message(envelope.grant.body, SessionGrant))

    def _verify_session(self, session: ClientSession) -> Credential:
        signed = session.envelope.credential
        credential = decode_message(signed.body, Credential)
        verify_member_signature(self._chain.current, credential.member, "credential", signed)
        if credential.service_id != self._chain.service_id:
            raise VerificationError("wrong_service", "The credential is for another service")
        verify_signature(credential.public_key, "session grant", session.envelope.grant)
        return credential

    def _consume_request(self, grant: SessionGrant, request: Request, now_s: float) -> None:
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
        if digest in self._used_digests or grant.recipient_key != self._keys.encryption_key:
            raise RefusalError("request_replayed", "The request is used, or for another enclave")
        self._used_digests.add(digest)
        heapq.heappush(self._expiry_heap, (request.issued_at_s, digest))
