import pytest

from tests.consortium import MemoryConsortium


@pytest.mark.parametrize(("old_threshold", "expected_threshold"), [(4, 3), (5, 5), (6, 5)])
def test_removal_keeps_a_simple_majority_simple(old_threshold, expected_threshold):
    consortium = MemoryConsortium(member_count=6)
    chain = consortium.chain
    chain.extend([consortium.sign_successor(values={"signature_threshold": old_threshold})])
    chain.extend([consortium.sign_successor(removed_members=["bank-5"])])
    assert chain.current.signature_threshold == expected_threshold
