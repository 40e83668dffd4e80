import math
import os
from itertools import permutations

import pytest
from msgspec.structs import replace

from fedanswer.common.crypto.keys import PrivateKeys, encrypt_to_key
from fedanswer.common.protocol.credentials import Credential, Revocation, RevocationSet
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.requests import (
    SESSION_HEADER_BYTES,
    SESSION_LIFETIME_S,
    Ask,
    Fetch,
    Request,
)
from fedanswer.enclave.aggregator.authentication import REQUEST_KEY_INTERVAL_S, Authenticator
from fedanswer.member.client.session import RequestSession
from tests.consortium import MemoryConsortium
from tests.support import expect_error


class Scenario(MemoryConsortium):
    def __init__(self):
        super().__init__()
        self.client_keys = PrivateKeys.generate()
        self.revocations = RevocationSet()
        self.enclave_keys = PrivateKeys.generate()
        self.authenticator = Authenticator(self.chain, self.enclave_keys, self.revocations)

    def get_request_key(self):
        return self.authenticator.sign_request_key().body

    def create_session(self, credential_changes=None, issuer="bank-0", recipient_keys=None):
        key, now_s = self.client_keys.signing_key, self.now_s
        credential = Credential(
            self.chain.service_id, "bank-0", key, "investigator", None, now_s, now_s + 1000
        )
        credential = replace(credential, **(credential_changes or {}))
        signed = self.keys[issuer].sign_message("credential", credential)
        recipient_key = recipient_keys.encryption_key if recipient_keys else self.get_request_key()
        return RequestSession(self.client_keys, signed, recipient_key, now_s)

    def encrypt_request(self, session, **request_changes):
        request = Request(Ask(Query(pattern="mule")), "alice", os.urandom(32), 1, self.now_s, 2.5)
        return session.encrypt_request(replace(request, **request_changes))

    def create_request(self, credential_changes=None, issuer="bank-0", session=None, **changes):
        session = session or self.create_session(credential_changes, issuer)
        return self.authenticator.decrypt_request(self.encrypt_request(session, **changes))

    def authenticate(self, **options):
        return self.authenticator.authenticate(*self.create_request(**options), self.now_s)

    def add_revocation(self, issuer="bank-0", **subject):
        revocation = Revocation("bank-0", self.now_s, **subject)
        signed = self.keys[issuer].sign_message("revocation", revocation)
        return self.revocations.add([signed], self.chain)


@pytest.mark.parametrize(
    ("options", "code"),
    [
        ({"issuer": "bank-1"}, "invalid_credential"),
        ({"credential_changes": {"public_key": os.urandom(32)}}, "invalid_credential"),
        ({"credential_changes": {"service_id": "other"}}, "invalid_credential"),
        ({"credential_changes": {"member": "operator"}}, "invalid_credential"),
        ({"credential_changes": {"expires_at_s": 1}}, "credential_expired"),
        ({"credential_changes": {"investigator": "bob"}}, "forbidden"),
        ({"credential_changes": {"role": "auditor"}}, "forbidden"),
        ({"issued_at_s": 1}, "request_expired"),
        ({"issued_at_s": float("nan")}, "request_expired"),
    ],
)
def test_invalid_request_is_refused(options, code):
    with expect_error(code):
        Scenario().authenticate(**options)


def test_request_is_single_use_even_after_the_clock_is_set_back():
    scenario = Scenario()
    authenticate, now_s = scenario.authenticator.authenticate, scenario.now_s
    request = scenario.create_request()
    assert authenticate(*request, now_s).member == "bank-0"
    with expect_error("request_replayed"):
        authenticate(*request, now_s)
    authenticate(*scenario.create_request(issued_at_s=now_s + 500), now_s + 500)
    with expect_error("request_expired"):
        authenticate(*request, now_s)


@pytest.mark.parametrize("change", [{"is_suspended": True}, {"registered_until_s": 1}])
def test_inactive_member_fetches_but_does_not_ask(change):
    scenario = Scenario()
    first, *others = scenario.chain.current.members
    members = (replace(first, **change), *others)
    scenario.chain.extend([scenario.sign_successor(overrides={"members": members})])
    assert scenario.authenticate(operation=Fetch("id")).member == "bank-0"
    with expect_error("member_inactive"):
        scenario.authenticate()


def test_revoked_person_needs_a_newer_personal_credential():
    scenario = Scenario()
    assert not scenario.add_revocation(issuer="bank-1", investigator="alice")
    assert scenario.add_revocation(investigator="alice")
    newer = {"issued_at_s": scenario.now_s + 1}
    with expect_error("credential_revoked"):
        scenario.authenticate(credential_changes=newer)
    assert scenario.authenticate(credential_changes={**newer, "investigator": "alice"})
    assert scenario.authenticate(investigator="bob")
    scenario.add_revocation(public_key=scenario.client_keys.signing_key)
    with expect_error("credential_revoked"):
        scenario.authenticate(investigator="bob")


@pytest.mark.parametrize("statement_count", [2, 3, 4])
def test_newest_of_revocations_and_readmissions_applies_in_any_order(statement_count):
    scenario = Scenario()
    statements = [
        scenario.keys["bank-0"].sign_message(
            "revocation", Revocation("bank-0", 10.0 + index, "alice", is_readmission=index % 2 == 1)
        )
        for index in range(statement_count)
    ]
    gateway = Credential("", "bank-0", bytes(32), "investigator", None, 1, math.inf)
    for ordered in permutations(statements):
        revocations = RevocationSet()
        revocations.add(ordered * 2, scenario.chain)
        assert revocations.is_revoked(gateway, "alice") == (statement_count == 3)
        assert revocations.is_revoked(replace(gateway, investigator="alice"), "alice")


def test_revocation_inflated_by_a_duplicate_key_is_not_stored():
    scenario = Scenario()
    body = encode_message(Revocation("bank-0", scenario.now_s, "alice"))
    inflated = bytes([body[0] + 1]) + body[1:] + encode_message("member") + encode_message("bank-0")
    signed = [scenario.keys["bank-0"].sign_bytes("revocation", each) for each in (inflated, body)]
    assert scenario.revocations.add(signed, scenario.chain) == signed[1:]


def test_session_forwarded_by_another_enclave_is_refused():
    scenario, other_keys = Scenario(), PrivateKeys.generate()
    payload = scenario.encrypt_request(scenario.create_session(recipient_keys=other_keys))
    envelope = other_keys.decrypt("session header", payload[:SESSION_HEADER_BYTES])
    header = encrypt_to_key(scenario.get_request_key(), "session header", envelope)
    request = scenario.authenticator.decrypt_request(header + payload[SESSION_HEADER_BYTES:])
    with expect_error("request_replayed"):
        scenario.authenticator.authenticate(*request, scenario.now_s)


def test_copied_header_is_useless_without_its_session_key():
    scenario = Scenario()
    first, second = (scenario.encrypt_request(scenario.create_session()) for _ in range(2))
    with expect_error("invalid_ciphertext"):
        scenario.authenticator.decrypt_request(
            first[:SESSION_HEADER_BYTES] + second[SESSION_HEADER_BYTES:]
        )


def test_unverified_session_is_refused_every_time():
    scenario = Scenario()
    session = scenario.create_session(issuer="bank-1")
    for _ in range(2):
        with expect_error("invalid_credential"):
            scenario.authenticate(session=session)


def test_cached_session_is_subject_to_revocation_and_key_rotation():
    scenario = Scenario()
    session = scenario.create_session()
    assert scenario.authenticate(session=session)
    scenario.add_revocation(investigator="alice")
    with expect_error("credential_revoked"):
        scenario.authenticate(session=session)
    assert scenario.authenticate(session=session, investigator="bob")
    first, *others = scenario.chain.current.members
    members = (replace(first, signing_key=PrivateKeys.generate().signing_key), *others)
    scenario.chain.extend([scenario.sign_successor(overrides={"members": members})])
    with expect_error("invalid_credential"):
        scenario.authenticate(session=session, investigator="bob")


def test_session_expires():
    scenario = Scenario()
    session = scenario.create_session()
    scenario.now_s += SESSION_LIFETIME_S - 1
    assert scenario.authenticate(session=session)
    scenario.now_s += 2
    with expect_error("request_expired"):
        scenario.authenticate(session=session)


def test_request_size_does_not_depend_on_the_credential():
    scenario = Scenario()
    longest_names = {"member": "\U00020000" * 128, "investigator": "\U0001f642" * 128}
    sessions = scenario.create_session(), scenario.create_session(longest_names)
    assert len({len(scenario.encrypt_request(session)) for session in sessions}) == 1


def test_recorded_request_is_unreadable_after_two_key_rotations():
    scenario = Scenario()
    authenticator = scenario.authenticator
    payload = scenario.encrypt_request(scenario.create_session())
    for index in range(2):
        authenticator.rotate_request_key_if_due(index * REQUEST_KEY_INTERVAL_S)
    assert authenticator.authenticate(*authenticator.decrypt_request(payload), scenario.now_s)
    authenticator.rotate_request_key_if_due(2 * REQUEST_KEY_INTERVAL_S)
    with expect_error("invalid_ciphertext"):
        authenticator.decrypt_request(payload)
    with expect_error("invalid_ciphertext"):
        scenario.enclave_keys.decrypt("session header", payload[:SESSION_HEADER_BYTES])
    assert scenario.authenticate()


@pytest.mark.parametrize("code", ["credential_revoked", "credential_expired", "invalid_credential"])
def test_request_in_progress_is_subject_to_what_silos_report(code):
    scenario = Scenario()
    request = scenario.create_request()
    scenario.authenticator.authenticate(*request, scenario.now_s)
    if code == "credential_revoked":
        scenario.add_revocation(investigator="alice")
    elif code == "credential_expired":
        scenario.authenticator.record_confirmed_time(scenario.now_s + 1000)
    else:
        scenario.adopt_policy(removed_members=["bank-0"])
    with expect_error(code):
        scenario.authenticator.authorize(*request, scenario.now_s)
