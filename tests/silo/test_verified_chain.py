import pytest
from msgspec.structs import replace

from fedanswer.common.config import write_json
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol import policy
from fedanswer.member.silo.trust import TrustDirectory
from tests.consortium import MemoryConsortium


@pytest.fixture
def consortium(tmp_path):
    consortium = MemoryConsortium()
    consortium.rotate_key()
    TrustDirectory(tmp_path).write_chain(consortium.chain)
    return consortium


def read_chain(directory, consortium, member="bank-0"):
    chain = consortium.chain
    return TrustDirectory(directory).read_chain(chain.service_id, consortium.keys[member])


def test_each_policy_is_verified_once_for_one_members_keys(tmp_path, consortium, monkeypatch):
    read_chain(tmp_path, consortium)
    consortium.adopt_policy()
    TrustDirectory(tmp_path).write_chain(consortium.chain)
    verified = []
    monkeypatch.setattr(policy, "verify_signatures", lambda signed, _: verified.append(signed))
    for member, expected_count in (("bank-0", 1), ("bank-0", 0), ("bank-1", 3)):
        verified.clear()
        chain = read_chain(tmp_path, consortium, member)
        assert len(verified) == expected_count
        assert chain.signed_policies == consortium.chain.signed_policies
        assert chain.approval_shares == consortium.chain.approval_shares


@pytest.mark.parametrize("index", range(3))
def test_invalid_signature_is_rejected_in_or_after_the_marked_policies(tmp_path, consortium, index):
    chain = read_chain(tmp_path, consortium)
    policies = [*chain.signed_policies, consortium.sign_successor()]
    signatures = dict.fromkeys(policies[index].signatures, bytes(64))
    policies[index] = replace(policies[index], signatures=signatures)
    write_json(tmp_path / "policy.json", policies)
    for _ in range(2):
        with pytest.raises(VerificationError, match=r"policy\.json"):
            read_chain(tmp_path, consortium)
    with pytest.raises(VerificationError):
        chain.extend([replace(consortium.sign_successor(), signatures=signatures)])
