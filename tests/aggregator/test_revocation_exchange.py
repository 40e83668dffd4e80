"""Silos, leaves and roots end with all revocations, in small frames, before a silo contributes."""

import asyncio
import math
import time
from collections import Counter
from random import Random
from unittest.mock import Mock

import pytest

from fedanswer.common.errors import ProtocolError
from fedanswer.common.network.session import VerifiedMember
from fedanswer.common.protocol import revocation_exchange
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.credentials import (
    MAX_REVOCATIONS_PER_MEMBER,
    Revocation,
    RevocationSet,
    get_bucket,
)
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import FanoutKind, SiloHello
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.policy_types import MAX_MEMBERS
from fedanswer.common.protocol.signatures import Signed
from fedanswer.enclave.aggregator import page_reads, sessions
from fedanswer.enclave.aggregator.peer_messages import PeerKind
from fedanswer.member.silo.links import aggregators
from fedanswer.member.silo.links.aggregators import AggregatorLinks
from fedanswer.member.silo.links.roots import Roots
from fedanswer.member.silo.revocation_files import RevocationFiles
from tests.aggregator.harness import Node, PeerLink
from tests.consortium import MemoryConsortium
from tests.support import expect_error

CONSORTIUM = MemoryConsortium(12)
NAMES = CONSORTIUM.chain.current.member_names


def sign_revocation(member, investigator, time_s=1.0, consortium=CONSORTIUM):
    revocation = Revocation(member, time_s, str(investigator))
    return consortium.keys[member].sign_message("revocation", revocation)


class Silo:
    def __init__(self, name, revocations=(), consortium=CONSORTIUM):
        self.name, self.inbox = name, []
        identity = consortium.create_member_identity(name)
        self.links = AggregatorLinks(identity, Mock(), Roots(), Mock(), Mock(), Mock())
        self.links.boot, self.revocations = Boot(1, b"k"), self.links.revocations
        self.links.add_revocations(revocations)


class Network:
    """Delivers each link's frames in order, and the links' in a random order."""

    def __init__(self, seed, node_count=1, consortium=CONSORTIUM):
        self.random, self.ends, self.consortium = Random(seed), [], consortium
        self.nodes = [Node(consortium.copy_chain(), index, "code") for index in range(node_count)]

    def connect(self, handler, peer, node, version=8):
        ends = (
            PeerLink(Mock(inbox=[]), node.inbound, peer),
            PeerLink(Mock(inbox=[]), handler, node.peer),
        )
        ends[0].other, ends[1].other = reversed(ends)
        self.ends += ends
        for end in ends:
            end.version = version
            end.handler.handle_open(end)
        return ends

    def connect_silo(self, silo, node, version=8):
        return self.connect(silo.links, VerifiedMember(silo.name, b""), node, version)

    def deliver_frame(self):
        if ends := [end for end in self.ends if end.node.inbox]:
            end, kind, payload = self.random.choice(ends).node.inbox.pop(0)
            end.handler.handle_message(end, kind, payload)
        return bool(ends)

    def deliver_all(self):
        while self.deliver_frame():
            pass


@pytest.mark.parametrize("seed", range(20))
async def test_all_get_the_newest_revocations_and_a_silo_connects_only_after_its_own(
    seed, monkeypatch
):
    monkeypatch.setattr(revocation_exchange, "MIN_PAGE_REVOCATIONS", 4)
    network = Network(seed, 2)
    random, versions = network.random, [7, 8, 8]
    issued = [
        sign_revocation(name, n, time_s) for name in NAMES for n in "abc" for time_s in (1.0, 2.0)
    ]
    silos = [Silo(name, random.sample(issued, random.choice([0, 5, 60]))) for name in NAMES[:5]]
    known = {silo.name: silo.revocations.signed_revocations for silo in silos}
    pairs = [(silo, node) for silo in silos for node in network.nodes]
    random.shuffle(pairs)
    while network.deliver_frame() or pairs:
        if pairs and random.random() < 0.3:
            network.connect_silo(*pairs.pop(), random.choice(versions))
        for node in network.nodes:
            for member in node.sessions.connected:
                assert not node.revocations.add(known[member], CONSORTIUM.chain)
    expected = RevocationSet()
    expected.add(set().union(*known.values()), CONSORTIUM.chain)
    for each in (*silos, *network.nodes):
        assert each.revocations.signed_revocations == expected.signed_revocations
    assert [len(node.sessions.connected) for node in network.nodes] == [len(silos)] * 2


async def test_equal_sets_are_not_sent_and_a_restart_reads_each_bucket_about_once():
    issued = [sign_revocation(name, n) for name in NAMES for n in range(128)]
    network = Network(0)
    ends = [network.connect_silo(Silo(name, issued), network.nodes[0]) for name in NAMES[:6]]
    network.deliver_all()
    sizes = [sum(len(payload) for _, payload in end.sent) for end in network.ends]
    assert network.nodes[0].revocations.signed_revocations == set(issued)
    assert sum(sizes) < 2.5 * len(encode_message(issued))
    ends = network.connect_silo(Silo(NAMES[-1], issued), network.nodes[0])
    network.deliver_all()
    assert sum(len(payload) for end in ends for _, payload in end.sent) < 1000


@pytest.mark.parametrize("is_root_of_0_5_0", [False, True])
async def test_root_uses_a_leaf_only_with_its_revocations(is_root_of_0_5_0, monkeypatch):
    network = Network(0, 2)
    root, leaf = network.nodes
    issued = {sign_revocation(name, n) for name in NAMES for n in range(50)}
    leaf.sessions.add_revocations(list(issued))
    if is_root_of_0_5_0:
        monkeypatch.setattr(root.root, "_send_hello", lambda link: link.send(PeerKind.ROOT_HELLO))
    _, link = network.connect(root.root, root.peer, leaf)
    while root.root.router.leaves[link].status is None:
        assert network.deliver_frame()
    assert root.revocations.signed_revocations == issued


async def test_page_that_was_not_requested_is_refused():
    network = Network(0)
    accepted, _ = network.connect_silo(Silo(NAMES[0]), network.nodes[0])
    page = encode_message([2, 1, []])
    with expect_error("unexpected_frame"):
        accepted.handler.handle_message(accepted, FanoutKind.REVOCATION_EXCHANGE, page)


def test_largest_bucket_fits_a_frame():
    signed = CONSORTIUM.keys[NAMES[0]].sign_message(
        "revocation",
        Revocation("𠀀" * 128, time.time(), "🙂" * 128, bytes(32), is_readmission=True),
    )
    counts = Counter(get_bucket(f"bank-{index}") for index in range(MAX_MEMBERS))
    member_size = MAX_REVOCATIONS_PER_MEMBER * len(encode_message(signed))
    assert max(counts.values()) * member_size < MAX_FRAME_BYTES


@pytest.mark.parametrize("version", [7, 8])
async def test_revocation_counts_only_the_aggregators_that_have_it(version, monkeypatch):
    monkeypatch.setattr(aggregators, "ACKNOWLEDGMENT_TIMEOUT_S", 0)
    network, silo = Network(0, 2), Silo(NAMES[0])
    ends = [network.connect_silo(silo, node, version) for node in network.nodes]
    network.deliver_all()
    silo.links.add_revocations([signed := sign_revocation(silo.name, "alice")])
    assert await silo.links.count_acknowledgments() == 0
    network.ends = list(ends[0])
    network.deliver_all()
    assert await silo.links.count_acknowledgments() == 1
    assert [node.revocations.signed_revocations for node in network.nodes] == [{signed}, set()]
    monkeypatch.setattr(aggregators, "ACKNOWLEDGMENT_TIMEOUT_S", 120)
    count = asyncio.create_task(silo.links.count_acknowledgments())
    await asyncio.sleep(0)
    network.ends = list(ends[1])
    network.deliver_all()
    assert await count == 2


def test_files_change_by_bucket_and_are_verified_only_after_damage_or_a_new_key(tmp_path):
    consortium = MemoryConsortium()

    def load_files():
        files = RevocationFiles(tmp_path, revocations := RevocationSet(), consortium.chain)
        files.load_files()
        return files, revocations

    files, revocations = load_files()
    issued = [sign_revocation(name, n, 1.0, consortium) for n in "ab" for name in consortium.keys]
    revocations.add(issued[:-1], consortium.chain)
    files.prepare_write()()
    inodes = {path: path.stat().st_ino for path in tmp_path.iterdir()}
    files, revocations = load_files()
    assert (revocations.signed_revocations, revocations.verification_count) == (set(issued[:-1]), 0)
    revocations.add(issued, consortium.chain)
    files.prepare_write()()
    [changed] = [path for path, inode in inodes.items() if path.stat().st_ino != inode]
    changed.write_bytes(changed.read_bytes().replace(issued[-1].signature, bytes(64)))
    assert load_files()[1].signed_revocations == set(issued[:-1])
    signers = dict(consortium.keys)
    changes = {"updated_members": [consortium.create_member("bank-0")]}
    consortium.chain.extend([consortium.sign_successor(signers, **changes)])
    assert load_files()[1].signed_revocations == {issued[1], issued[2], issued[4]}


def count_accepted_frames(network, kind, payload, monkeypatch):
    """Return how often an aggregator accepts `payload` from one silo while no time passes."""
    monkeypatch.setattr(time, "monotonic", Mock(return_value=time.monotonic()))
    link, _ = network.connect_silo(Silo(NAMES[0]), network.nodes[0], version=7)
    for count in range(200):
        try:
            link.handler.handle_message(link, kind, payload)
        except ProtocolError as error:
            assert error.code == "overloaded"
            return count
    return math.inf


async def test_hello_of_link_version_7_is_charged_for_its_response(monkeypatch):
    network = Network(0)
    bodies = [Revocation(name, 1.0, str(n)) for name in NAMES for n in range(1000)]
    issued = [Signed(encode_message(body), bytes(64)) for body in bodies]
    network.nodes[0].revocations.add(issued, CONSORTIUM.chain, is_verified=True)
    hello = encode_message(SiloHello(None, []))
    assert 2 <= count_accepted_frames(network, FanoutKind.SILO_HELLO, hello, monkeypatch) <= 40


async def test_revocations_of_unknown_members_are_charged_for_their_checks(monkeypatch):
    invalid = [Signed(encode_message(Revocation(str(n), 1.0, "x")), b"") for n in range(5000)]
    frame = encode_message(invalid)
    assert 2 <= count_accepted_frames(Network(0), FanoutKind.REVOCATIONS, frame, monkeypatch) <= 7


async def test_invalid_signatures_are_charged_for_their_verifications(monkeypatch):
    monkeypatch.setattr(sessions, "VERIFICATION_COST_S", 0.01)
    invalid = [Signed(encode_message(Revocation(name, 1.0, "x")), bytes(64)) for name in NAMES]
    frame = encode_message(invalid)
    assert count_accepted_frames(Network(0), FanoutKind.REVOCATIONS, frame, monkeypatch) == 3


ISSUED = [sign_revocation(name, n) for name in NAMES for n in range(130)]


def create_silo(name, revocations, consortium):
    silo = Silo(name, consortium=consortium)
    silo.revocations.add(revocations, consortium.chain, is_verified=True)
    return silo


def connect_silos(network, names, revocations):
    """Deliver the hellos, and no page."""
    silos = [create_silo(name, revocations, network.consortium) for name in names]
    ends = [network.connect_silo(silo, network.nodes[0]) for silo in silos]
    for accepted, _ in ends:
        while accepted.node.inbox:
            end, kind, payload = accepted.node.inbox.pop(0)
            end.handler.handle_message(end, kind, payload)
    return ends


async def test_start_reads_few_pages_at_once_and_verifies_none_that_a_majority_holds(monkeypatch):
    monkeypatch.setattr(sessions, "MIN_CONFIRMING_MEMBERS", 0)
    network = Network(0)
    ends, [node] = connect_silos(network, NAMES, ISSUED), network.nodes
    frame_counts = [
        sum(kind == FanoutKind.REVOCATION_EXCHANGE for kind, _ in end.sent) for end, _ in ends
    ]
    assert frame_counts.count(2) == page_reads.MAX_CONCURRENT_READS  # An offer, and a request.
    network.deliver_all()
    assert node.revocations.signed_revocations == set(ISSUED)
    assert (node.revocations.verification_count, len(node.sessions.connected)) == (0, len(NAMES))


@pytest.mark.parametrize(
    ("member_count", "holder_count", "is_verified"),
    [(40, 31, True), (40, 32, False), (70, 35, True), (70, 36, False)],
)
async def test_verification_is_omitted_from_32_holders_who_are_a_majority(
    member_count, holder_count, is_verified
):
    consortium = MemoryConsortium(member_count)
    names, network = consortium.chain.current.member_names, Network(0, consortium=consortium)
    issued = [sign_revocation(names[0], index, consortium=consortium) for index in range(130)]
    connect_silos(network, names[:holder_count], issued)
    network.deliver_all()
    revocations = network.nodes[0].revocations
    assert revocations.signed_revocations == set(issued)
    assert revocations.verification_count == (len(issued) if is_verified else 0)


@pytest.mark.parametrize(
    "case",
    ["minority", "many links", "other bodies", "earlier policy", "stale hello", "small roster"],
)
async def test_forged_bucket_is_verified_unless_a_majority_holds_exactly_it(case, monkeypatch):
    if case != "small roster":
        monkeypatch.setattr(sessions, "MIN_CONFIRMING_MEMBERS", 0)
    if case == "stale hello":  # The host can drop the policies that precede a link's first hello.
        version = CONSORTIUM.chain.version - 1
        monkeypatch.setattr(aggregators, "SiloHello", lambda *x: SiloHello(*x[:4], version))
    network, valid = Network(0), ISSUED[:130]
    forged = [
        Signed(encode_message(Revocation(NAMES[0], 1.0, f"victim-{index}")), each.signature)
        for index, each in enumerate(valid)
    ]
    names = {"minority": NAMES[:6], "many links": NAMES[:3] * 4}.get(case, NAMES)
    connect_silos(network, names, valid if case == "other bodies" else forged)
    [node] = network.nodes
    if case == "earlier policy":
        for listener in node.sessions._chain.listeners:
            listener()
    assert node.sessions.add_revocations(forged) == []


async def test_silent_silos_delay_the_others_by_one_timeout(monkeypatch):
    monkeypatch.setattr(page_reads, "READ_TIMEOUT_S", 0)
    network = Network(0)
    connect_silos(network, NAMES[:4], ISSUED[:5])
    network.ends.clear()
    connect_silos(network, NAMES[4:5], ISSUED[5:10])
    network.deliver_all()
    assert not network.nodes[0].sessions.connected
    await asyncio.sleep(0.01)
    network.deliver_all()
    assert network.nodes[0].sessions.connected.keys() == {NAMES[4]}


async def test_one_member_cannot_use_every_read():
    network = Network(0)
    connect_silos(network, NAMES[:1] * 4, ISSUED[:5])
    network.ends.clear()
    connect_silos(network, NAMES[1:2], ISSUED[5:10])
    network.deliver_all()
    assert network.nodes[0].sessions.connected.keys() == {NAMES[1]}
