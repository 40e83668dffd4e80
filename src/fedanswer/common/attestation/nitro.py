"""The AWS Nitro attestation document and its verifier, for real and simulated hardware alike.

A verified document proves only what runs and which data it bound. Whether that code is approved,
and for which service, is the caller's decision.
"""

from collections.abc import Sequence
from datetime import UTC, datetime
from functools import lru_cache
from typing import Annotated, Literal

import cbor2
import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils
from cryptography.x509 import verification

from fedanswer.common.errors import VerificationError

MAX_DOCUMENT_BYTES = 16 * 1024
MAX_CLOCK_SKEW_S = 300
PCR_BYTES = 48
COORDINATE_BYTES = 48
PROTECTED_HEADER = cbor2.dumps({1: -35})  # alg: ES384
COSE_SIGN1_TAG = b"\xd2"  # CBOR tag 18, which RFC 9052 makes optional.

BoundedBytes = Annotated[bytes, msgspec.Meta(max_length=1024)]
_Pcr = Annotated[bytes, msgspec.Meta(min_length=PCR_BYTES, max_length=PCR_BYTES)]
_Signature = Annotated[bytes, msgspec.Meta(min_length=96, max_length=96)]
_CoseSign1 = tuple[bytes, dict[int, object], bytes, _Signature]


class Payload(msgspec.Struct, frozen=True):
    """The signed fields, with AWS's names and order. `timestamp` is in milliseconds."""

    module_id: Annotated[str, msgspec.Meta(min_length=1)]
    digest: Literal["SHA384"]
    timestamp: Annotated[int, msgspec.Meta(gt=0, lt=2**47)]
    pcrs: dict[Annotated[int, msgspec.Meta(ge=0, lt=32)], _Pcr]
    certificate: BoundedBytes
    cabundle: Annotated[list[BoundedBytes], msgspec.Meta(min_length=1, max_length=8)]
    public_key: BoundedBytes | None = None
    user_data: BoundedBytes | None = None
    nonce: BoundedBytes | None = None


class VerifiedDocument(msgspec.Struct, frozen=True):
    """What the hardware under `root` (DER) stated. Absent bound fields are empty."""

    measurement: str
    public_key: bytes
    user_data: bytes
    root: bytes
    issued_at_s: float
    expires_at_s: float


def encode_signed_data(payload: bytes) -> bytes:
    """Return the Sig_structure of RFC 9052, section 4.4, for `payload`."""
    return cbor2.dumps(["Signature1", PROTECTED_HEADER, b"", payload])


def verify_document(document: bytes, roots: Sequence[bytes], now_s: float) -> VerifiedDocument:
    """Verify `document` against the DER certificates `roots`, or raise `VerificationError`."""
    # 1. It is a COSE_Sign1 message, signed with ES384, whose payload has AWS's schema.
    payload, _, _ = _decode_document(document)

    # 2. It names a pinned root.
    if payload.cabundle[0] not in roots:
        raise VerificationError("untrusted_root", "The document's platform root is not trusted")

    # 3 and 4. A certificate of that root signed it.
    issued_at_s, chain = payload.timestamp / 1000, _verify_signatures(bytes(document))

    # 5. It is not from the future, and no certificate of the chain has expired since.
    expires_at_s = min(certificate.not_valid_after_utc for certificate in chain).timestamp()
    if not issued_at_s - MAX_CLOCK_SKEW_S <= now_s <= expires_at_s:
        raise VerificationError(
            "evidence_expired",
            f"now_s={now_s:.0f} is outside the document's validity, "
            f"issued_at_s={issued_at_s:.0f} to expires_at_s={expires_at_s:.0f}",
        )

    # 6. The enclave is not in debug mode, in which its host can read its memory.
    if not all(any(payload.pcrs.get(index, b"")) for index in range(3)):
        raise VerificationError("debug_enclave", "PCR0, PCR1 or PCR2 is zero, as in debug mode")

    return VerifiedDocument(
        measurement=payload.pcrs[0].hex(),
        public_key=payload.public_key or b"",
        user_data=payload.user_data or b"",
        root=chain[-1].public_bytes(serialization.Encoding.DER),
        issued_at_s=issued_at_s,
        expires_at_s=expires_at_s,
    )


@lru_cache(maxsize=256)
def _verify_signatures(document: bytes) -> tuple[x509.Certificate, ...]:
    """Return the chain of `document`. These checks depend on nothing else, so they are cached."""
    payload, encoded_payload, signature = _decode_document(document)
    # 3. Its certificate chained to the root that it names (RFC 5280) when it was issued.
    chain = _verify_chain(payload, payload.timestamp / 1000)
    # 4. That certificate's key signed the payload.
    _verify_signature(chain[0], encoded_payload, signature)
    return tuple(chain)


def read_own_document(document: bytes) -> VerifiedDocument:
    """Parse a document that an enclave got from its own hardware. Never use it on a peer's."""
    payload, _, _ = _decode_document(document)
    return verify_document(document, payload.cabundle[:1], payload.timestamp / 1000)


def _decode_document(document: bytes) -> tuple[Payload, bytes, bytes]:
    if len(document) > MAX_DOCUMENT_BYTES:
        raise VerificationError(
            "malformed_evidence",
            f"The document has {len(document)} bytes, more than {MAX_DOCUMENT_BYTES}",
        )
    message = document.removeprefix(COSE_SIGN1_TAG)
    try:
        header, _, encoded_payload, signature = msgspec.convert(
            cbor2.loads(message, max_depth=4), _CoseSign1, builtin_types=[bytes]
        )
        payload = msgspec.convert(
            cbor2.loads(encoded_payload, max_depth=4), Payload, builtin_types=[bytes]
        )
    except (cbor2.CBORError, msgspec.ValidationError, ValueError) as error:
        raise VerificationError(
            "malformed_evidence", "The document is not a Nitro attestation document"
        ) from error
    if header != PROTECTED_HEADER:
        raise VerificationError("malformed_evidence", "The document's algorithm is not ES384")
    return payload, encoded_payload, signature


def _verify_chain(payload: Payload, issued_at_s: float) -> list[x509.Certificate]:
    # AWS's certificates have no key identifiers or alternative names, which the Web PKI requires.
    permissive = verification.ExtensionPolicy.permit_all()
    authority_policy = permissive.require_present(
        x509.BasicConstraints, verification.Criticality.AGNOSTIC, None
    ).require_present(x509.KeyUsage, verification.Criticality.AGNOSTIC, _check_authority_usage)
    leaf_policy = permissive.require_present(
        x509.KeyUsage, verification.Criticality.AGNOSTIC, _check_leaf_usage
    )
    try:
        root, *intermediates = map(x509.load_der_x509_certificate, payload.cabundle)
        verifier = (
            verification.PolicyBuilder()
            .store(verification.Store([root]))
            .time(datetime.fromtimestamp(issued_at_s, UTC))
            .extension_policies(ca_policy=authority_policy, ee_policy=leaf_policy)
            .build_client_verifier()
        )
        leaf = x509.load_der_x509_certificate(payload.certificate)
        return verifier.verify(leaf, intermediates).chain
    except (verification.VerificationError, x509.InvalidVersion, ValueError) as error:
        raise VerificationError(
            "forged_evidence", "The document's certificate does not chain to its root"
        ) from error


def _check_authority_usage(
    policy: verification.Policy, certificate: x509.Certificate, usage: x509.KeyUsage
) -> None:
    if not usage.key_cert_sign:
        raise ValueError("a certificate authority lacks the keyCertSign usage")


def _check_leaf_usage(
    policy: verification.Policy, certificate: x509.Certificate, usage: x509.KeyUsage
) -> None:
    if not usage.digital_signature:
        raise ValueError("the leaf certificate lacks the digitalSignature usage")


def _verify_signature(leaf: x509.Certificate, payload: bytes, signature: bytes) -> None:
    der_signature = utils.encode_dss_signature(
        int.from_bytes(signature[:COORDINATE_BYTES]), int.from_bytes(signature[COORDINATE_BYTES:])
    )
    try:
        key = leaf.public_key()
        if not (isinstance(key, ec.EllipticCurvePublicKey) and key.curve.name == "secp384r1"):
            raise InvalidSignature
        key.verify(der_signature, encode_signed_data(payload), ec.ECDSA(hashes.SHA384()))
    except (InvalidSignature, UnsupportedAlgorithm, ValueError) as error:
        raise VerificationError("forged_evidence", "The document's signature is invalid") from error
