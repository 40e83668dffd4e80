from unittest.mock import Mock

import pytest

from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.protocol.fanout import FanoutKind
from fedanswer.common.protocol.policy import AttestedManifest
from fedanswer.enclave.aggregator.keyring import create_manifest
from fedanswer.member.silo.aggregator_links import AggregatorLinks
from tests.consortium import MEASUREMENT, MemoryConsortium


@pytest.mark.parametrize("is_open", [True, False])
def test_request_that_precedes_its_policy_is_answered_on_an_open_link(is_open):
    consortium = MemoryConsortium()
    identity, enclave = consortium.create_member_identity(), consortium.create_enclave_identity()
    manifest = create_manifest(identity.chain.current, identity.chain.digests[-1], [])
    attested = AttestedManifest(enclave.keys.sign_message("manifest", manifest), enclave.evidence)
    links, link = AggregatorLinks(identity, Mock(), Mock()), Mock(is_open=is_open)
    links.measurements[link] = MEASUREMENT

    links.handle_message(link, FanoutKind.SHARE_REQUEST, b"")
    identity.chain.extend([consortium.sign_successor(storage_key=attested)])

    digests = [compute_digest(call.args[1]) for call in link.send.call_args_list]
    assert digests == ([manifest.shares[identity.member].digest] if is_open else [])
