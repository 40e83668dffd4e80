import os
import ssl
from datetime import datetime
from pathlib import Path

import cbor2
import pytest
from cryptography import x509
from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.common.attestation.nitro import (
    MAX_DOCUMENT_BYTES,
    read_own_document,
    verify_document,
)
from fedanswer.common.errors import VerificationError
from fedanswer.platform.attester import Attester

NOW_S = 1_800_000_000
MEASUREMENT = "ab" * 48
ATTESTER = Attester.generate()
DOCUMENT = ATTESTER.sign_document(MEASUREMENT, b"key", b"data", NOW_S, lifetime_s=600)


def get_error_code(document, roots=(ATTESTER.root,), now_s=NOW_S):
    with pytest.raises(VerificationError) as raised:
        verify_document(document, roots, now_s)
    return raised.value.code


def replace_fields(document, **fields):
    message = cbor2.loads(document)
    message[2] = cbor2.dumps(cbor2.loads(message[2]) | fields)
    return cbor2.dumps(message)


def test_simulated_document_is_accepted():
    verified = verify_document(DOCUMENT, [Attester.generate().root, ATTESTER.root], NOW_S)
    assert verified.measurement == MEASUREMENT
    assert (verified.public_key, verified.user_data) == (b"key", b"data")
    assert (verified.issued_at_s, verified.expires_at_s) == (NOW_S, NOW_S + 600)
    assert verified.root == ATTESTER.root
    assert b"SIMULATED" in verified.root


def add_tag(document, tag=18):
    return cbor2.dumps(cbor2.CBORTag(tag, cbor2.loads(document)))


def test_tagged_document_is_equivalent_to_the_untagged_one():
    expected = verify_document(DOCUMENT, [ATTESTER.root], NOW_S)
    assert verify_document(add_tag(DOCUMENT), [ATTESTER.root], NOW_S) == expected
    assert get_error_code(add_tag(replace_fields(DOCUMENT, nonce=b"x"))) == "forged_evidence"


def test_other_or_repeated_tag_is_rejected():
    assert get_error_code(add_tag(DOCUMENT, tag=17)) == "malformed_evidence"
    assert get_error_code(add_tag(add_tag(DOCUMENT))) == "malformed_evidence"


@pytest.mark.parametrize("has_key_usage", [True, False])
def test_leaf_without_digital_signature_usage_is_rejected(monkeypatch, has_key_usage):
    add_extension = x509.CertificateBuilder.add_extension
    commitment_usage = x509.KeyUsage(False, True, *[False] * 7)

    def replace_key_usage(builder, extension, critical):
        if not isinstance(extension, x509.KeyUsage):
            return add_extension(builder, extension, critical)
        return add_extension(builder, commitment_usage, critical) if has_key_usage else builder

    monkeypatch.setattr(x509.CertificateBuilder, "add_extension", replace_key_usage)
    document = ATTESTER.sign_document(MEASUREMENT, b"key", b"data", NOW_S)
    assert get_error_code(document) == "forged_evidence"


@pytest.mark.parametrize("roots", [[], [Attester.generate().root]], ids=["none", "other"])
def test_unpinned_root_is_rejected(roots):
    assert get_error_code(DOCUMENT, roots) == "untrusted_root"


def test_certificate_from_another_root_with_the_same_name_is_rejected():
    forged = Attester.generate().sign_document(MEASUREMENT, b"key", b"data", NOW_S)
    with pytest.raises(VerificationError, match="does not chain"):
        verify_document(replace_fields(forged, cabundle=[ATTESTER.root]), [ATTESTER.root], NOW_S)


@pytest.mark.parametrize(
    "fields", [{"public_key": b"other"}, {"user_data": b"other"}, {"pcrs": {0: b"x" * 48}}]
)
def test_altered_field_is_rejected(fields):
    assert get_error_code(replace_fields(DOCUMENT, **fields)) == "forged_evidence"


@pytest.mark.parametrize("offset_s", [601, -301])
def test_document_outside_its_validity_is_rejected(offset_s):
    assert get_error_code(DOCUMENT, now_s=NOW_S + offset_s) == "evidence_expired"


def test_accepted_document_is_checked_again_for_its_root_time_and_bytes():
    document = ATTESTER.sign_document(MEASUREMENT, b"key", b"data", NOW_S, lifetime_s=600)
    expected = verify_document(document, [ATTESTER.root], NOW_S)
    assert get_error_code(document, [Attester.generate().root]) == "untrusted_root"
    for offset_s in (601, -301):
        assert get_error_code(document, now_s=NOW_S + offset_s) == "evidence_expired"
    other_root = Attester.generate().root
    other_chain = replace_fields(document, cabundle=[other_root])
    assert get_error_code(other_chain, [ATTESTER.root, other_root]) == "forged_evidence"
    assert get_error_code(document[:-1] + bytes([document[-1] ^ 1])) == "forged_evidence"
    assert verify_document(document, [ATTESTER.root], NOW_S) == expected


def test_own_document_makes_no_root_trusted():
    document = Attester.generate().sign_document(MEASUREMENT, b"key", b"data", NOW_S)
    assert read_own_document(document).measurement == MEASUREMENT
    assert get_error_code(document) == "untrusted_root"


def test_verifier_with_a_slow_clock_accepts_a_new_document():
    assert verify_document(DOCUMENT, [ATTESTER.root], NOW_S - 60).measurement == MEASUREMENT


def test_debug_enclave_is_rejected():
    assert get_error_code(ATTESTER.sign_document("00" * 48, b"k", b"d", NOW_S)) == "debug_enclave"


def test_oversized_document_is_rejected():
    assert get_error_code(DOCUMENT + bytes(MAX_DOCUMENT_BYTES)) == "malformed_evidence"


@settings(deadline=None, max_examples=300)
@given(st.integers(0, 2**16), st.integers(1, 255))
def test_any_changed_byte_is_rejected(index, mask):
    altered = bytearray(DOCUMENT)
    altered[index % len(altered)] ^= mask
    assert get_error_code(bytes(altered))


@settings(deadline=None)
@given(st.binary())
def test_arbitrary_bytes_are_malformed(document):
    assert get_error_code(document) == "malformed_evidence"


@pytest.mark.skipif("FEDANSWER_TEST_DATA" not in os.environ, reason="needs FEDANSWER_TEST_DATA")
def test_real_document_is_accepted_and_real_debug_document_is_rejected():
    directory = Path(os.environ["FEDANSWER_TEST_DATA"]) / "nitro"
    roots = [ssl.PEM_cert_to_DER_cert((directory / "nitro.pem").read_text())]
    document = (directory / "valid-attestation-doc-bytes").read_bytes()
    now_s = datetime.fromisoformat("2022-10-13T08:58:02Z").timestamp()
    assert verify_document(document, roots, now_s).measurement.startswith("f4d48b81a460c991")
    assert get_error_code(document, roots, now_s + 4 * 3600) == "evidence_expired"

    document = (directory / "debug-mode-attestation-doc-bytes").read_bytes()
    now_s = datetime.fromisoformat("2022-10-12T13:50:06Z").timestamp()
    assert get_error_code(document, roots, now_s) == "debug_enclave"
