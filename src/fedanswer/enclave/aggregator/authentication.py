"""Sans-IO authentication of clients' signed, expiring, single-use requests."""

import heapq

from fedanswer.errors import ProtocolError, RefusalError, VerificationError
from fedanswer.protocol.credentials import Credential, RevocationSet, verify_member_signature
from fedanswer.protocol.encoding import decode_message
from fedanswer.protocol.policy import PolicyChain
from fedanswer.protocol.requests import MAX_CLOCK_SKEW_S, Ask, Envelope, Request
from fedanswer.protocol.signatures import Signed, verify_signature

MAX_CACHED_CREDENTIALS = 20_000


class Authenticator:
    """Accepts each request that is addressed to `encryption_key` at most once."""

    def __init__(
        self, chain: PolicyChain, encryption_key: bytes, revocations: RevocationSet
    ) -> None:
        self._chain = chain
        self._encryption_key = encryption_key
        self._revocations = revocations
        self._credentials: dict[Signed, Credential] = {}
        self._used_signatures: set[bytes] = set()
        self._expiry_heap: list[tuple[float, bytes]] = []
        self._forgotten_until_s = 0.0
        chain.listeners.append(self._credentials.clear)

    def authenticate(self, envelope: Envelope, request: Request, now_s: float) -> Credential:
        """Return the credential that signed `request`, the decoded `envelope.request`."""
        try:
            credential = self._verify_credential(envelope.credential)
            verify_signature(credential.public_key, "request", envelope.request)
        except (ProtocolError, VerificationError) as error:
            raise RefusalError("invalid_credential", error.message) from None
        self._consume_request(request, envelope.request.signature, now_s)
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

    def _verify_credential(self, signed: Signed) -> Credential:
        credential = self._credentials.get(signed)
        if credential is None:
            credential = decode_message(signed.body, Credential)
            verify_member_signature(self._chain.current, credential.member, "credential", signed)
            if credential.service_id != self._chain.service_id:
                raise VerificationError("wrong_service", "The credential is for another service")
            if len(self._credentials) >= MAX_CACHED_CREDENTIALS:
                self._credentials.clear()
            self._credentials[signed] = credential
        return credential

    def _consume_request(self, request: Request, signature: bytes, now_s: float) -> None:
        while self._expiry_heap and self._expiry_heap[0][0] < now_s - MAX_CLOCK_SKEW_S:
            self._forgotten_until_s, expired = heapq.heappop(self._expiry_heap)
            self._used_signatures.remove(expired)
        # _forgotten_until_s keeps a clock that is set back from reviving a forgotten request.
        is_fresh = abs(now_s - request.issued_at_s) <= MAX_CLOCK_SKEW_S
        if not is_fresh or request.issued_at_s <= self._forgotten_until_s:
            message = f"The request is more than {MAX_CLOCK_SKEW_S:.0f} s from the enclave's clock"
            raise RefusalError("request_expired", message)
        if signature in self._used_signatures or request.recipient_key != self._encryption_key:
            raise RefusalError("request_replayed", "The request is used, or for another enclave")
        self._used_signatures.add(signature)
        heapq.heappush(self._expiry_heap, (request.issued_at_s, signature))
