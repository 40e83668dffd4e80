"""Decide whether evidence describes an enclave that the members approved for this service."""

import math
from collections.abc import Container
from dataclasses import dataclass
from typing import Literal

import msgspec

from fedanswer.common.attestation.nitro import read_own_document, verify_document
from fedanswer.common.errors import ProtocolError, VerificationError
from fedanswer.common.protocol.encoding import Bytes32, decode_message
from fedanswer.common.protocol.launch import MAX_REPLICA_COUNT, EnclaveRole
from fedanswer.common.protocol.policy import Policy


class EnclaveClaims(msgspec.Struct, frozen=True):
    """The `user_data` of an enclave's evidence. `signing_key` signs its ephemeral keys."""

    service_id: str
    role: EnclaveRole
    slot: int
    signing_key: Bytes32
    format_version: Literal[1] = 1


@dataclass(frozen=True, slots=True)
class VerifiedEnclave:
    """One enclave boot. Only `verify_enclave` creates it."""

    role: EnclaveRole
    slot: int
    signing_key: bytes
    measurement: str
    root: bytes
    issued_at_s: float
    expires_at_s: float
    evidence: bytes

    def check_approval(
        self, policy: Policy, vetoed_measurements: Container[str] = (), now_s: float = 0
    ) -> None:
        """Raise VerificationError unless `policy` approves this enclave's code and platform."""
        subject = f"measurement={self.measurement}"
        is_retired = now_s >= policy.retirements.get(self.measurement, math.inf)
        if is_retired or self.measurement not in policy.measurements:
            message = f"{subject} is not approved by policy_version={policy.version}"
            raise VerificationError("measurement_not_approved", message)
        if self.measurement in vetoed_measurements:
            raise VerificationError("measurement_vetoed", f"{subject} is vetoed by this member")
        if self.root not in policy.platform_roots:
            message = f"The platform is not approved by policy_version={policy.version}"
            raise VerificationError("untrusted_root", message)


def verify_enclave(
    evidence: bytes,
    service_id: str,
    policy: Policy,
    now_s: float,
    vetoed_measurements: Container[str] = (),
) -> VerifiedEnclave:
    """Return the enclave that `evidence` describes, or raise VerificationError."""
    # 1. An approved platform signed the document, it is valid now, and debug mode is off.
    document = verify_document(evidence, policy.platform_roots, now_s)
    # 2. The enclave serves this service. A store has one of its slots, and so one vote.
    try:
        claims = decode_message(document.user_data or b"", EnclaveClaims)
    except ProtocolError:
        raise VerificationError("invalid_claims", "user_data holds no enclave claims") from None
    if claims.service_id != service_id:
        raise VerificationError("wrong_service", f"The enclave is not of service_id={service_id}")
    slot_count = policy.store_slot_count if claims.role == "store" else MAX_REPLICA_COUNT
    if not 0 <= claims.slot < slot_count:
        raise VerificationError("invalid_claims", f"slot={claims.slot} is not in the policy")
    enclave = VerifiedEnclave(
        role=claims.role,
        slot=claims.slot,
        signing_key=claims.signing_key,
        measurement=document.measurement,
        root=document.root,
        issued_at_s=document.issued_at_s,
        expires_at_s=document.expires_at_s,
        evidence=evidence,
    )
    # 3. The members approved the code, and this member has not vetoed it.
    enclave.check_approval(policy, vetoed_measurements, now_s)
    return enclave


def verify_recorded_enclave(evidence: bytes, service_id: str, policy: Policy) -> VerifiedEnclave:
    """Verify `evidence` as of its issue time. Use the result only to check a past signature."""
    return verify_enclave(evidence, service_id, policy, read_own_document(evidence).issued_at_s)
