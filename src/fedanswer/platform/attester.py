"""Sign Nitro-format attestation documents under a root that is labelled as simulated."""

from datetime import UTC, datetime
from typing import Self

import cbor2
import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils

from fedanswer.common.attestation import nitro
from fedanswer.common.errors import UsageError

DEFAULT_LIFETIME_S = 3 * 3600  # As on Nitro hardware.

_ROOT_NAME = x509.Name.from_rfc4514_string("CN=SIMULATED platform (no hardware protection)")
_LEAF_NAME = x509.Name.from_rfc4514_string("CN=SIMULATED enclave")
_ROOT_EXPIRES_AT_S = datetime(2100, 1, 1, tzinfo=UTC).timestamp()
_PCR_COUNT = 16


class Attester:
    """Holds a platform's attestation key. Whoever can read it can impersonate any enclave."""

    def __init__(self, key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate) -> None:
        self._key = key
        self.root = certificate.public_bytes(serialization.Encoding.DER)
        self.root_pem = certificate.public_bytes(serialization.Encoding.PEM)

    @classmethod
    def generate(cls) -> Self:
        key = ec.generate_private_key(ec.SECP384R1())
        return cls(key, _issue_certificate(key, key, 0, _ROOT_EXPIRES_AT_S))

    @classmethod
    def from_pem(cls, pem: bytes) -> Self:
        try:
            key = serialization.load_pem_private_key(pem, None)
            if not isinstance(key, ec.EllipticCurvePrivateKey):
                raise ValueError("not an elliptic-curve key")
            return cls(key, x509.load_pem_x509_certificate(pem))
        except ValueError as error:
            raise UsageError(
                "invalid_key", "key_file must hold the key and certificate from `platform init`"
            ) from error

    def to_pem(self) -> bytes:
        """Return the root certificate and its private key."""
        return self.root_pem + self._key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )

    def sign_document(
        self,
        measurement: str,
        public_key: bytes,
        user_data: bytes,
        now_s: float,
        lifetime_s: float = DEFAULT_LIFETIME_S,
    ) -> bytes:
        """Return a document for `measurement` (96 hexadecimal digits; zero means debug mode).

        The simulated image has no separate kernel or application, so PCR1 and PCR2 repeat PCR0.
        """
        leaf_key = ec.generate_private_key(ec.SECP384R1())
        leaf = _issue_certificate(self._key, leaf_key, now_s - 1, now_s + lifetime_s)
        pcrs = dict.fromkeys(range(_PCR_COUNT), bytes(nitro.PCR_BYTES))
        fields = nitro.Payload(
            module_id="simulated",
            digest="SHA384",
            timestamp=int(now_s * 1000),
            pcrs=pcrs | dict.fromkeys(range(3), bytes.fromhex(measurement)),
            certificate=leaf.public_bytes(serialization.Encoding.DER),
            cabundle=[self.root],
            public_key=public_key or None,
            user_data=user_data or None,
        )
        payload = cbor2.dumps(msgspec.structs.asdict(fields))
        signature = leaf_key.sign(nitro.encode_signed_data(payload), ec.ECDSA(hashes.SHA384()))
        raw_signature = b"".join(
            part.to_bytes(nitro.COORDINATE_BYTES) for part in utils.decode_dss_signature(signature)
        )
        return cbor2.dumps([nitro.PROTECTED_HEADER, {}, payload, raw_signature])


def _issue_certificate(
    root_key: ec.EllipticCurvePrivateKey,
    subject_key: ec.EllipticCurvePrivateKey,
    not_before_s: float,
    not_after_s: float,
) -> x509.Certificate:
    is_root = subject_key is root_key
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_root,
        crl_sign=is_root,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .issuer_name(_ROOT_NAME)
        .subject_name(_ROOT_NAME if is_root else _LEAF_NAME)
        .public_key(subject_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(datetime.fromtimestamp(not_before_s, UTC))
        .not_valid_after(datetime.fromtimestamp(not_after_s, UTC))
        .add_extension(x509.BasicConstraints(ca=is_root, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .sign(root_key, hashes.SHA384())
    )
