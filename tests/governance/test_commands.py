from pathlib import Path

import pytest

from fedanswer.common.config import read_json
from fedanswer.common.protocol.policy import Member, PolicyChain
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.vectors.model import HUB_DIGEST
from tests.consortium import MEASUREMENT
from tests.governance.commands import invoke_command
from tests.support import expect_error

CHAIN_FILE = Path("policy.json")


def create_member(directory, name):
    invoke_command("silo", "init", directory, name=name, contact="desk", sar="exclude")


def sign_proposal(proposal, member, *flags):
    output = f"{proposal}-{member}"
    invoke_command("policy", "sign", proposal, *flags, config=f"{member}/silo.toml", output=output)
    return output


@pytest.fixture(autouse=True)
def consortium(tmp_path, monkeypatch):
    """Members a, b and c with a first policy, in the working directory. c has not joined."""
    monkeypatch.chdir(tmp_path)
    for name in "abc":
        create_member(name, name)
    invoke_command("platform", "init", "platform")
    members = [f"--member={name}/join-request.json" for name in "abc"]
    options = {"measurement": MEASUREMENT, "platform_root": "platform/root.pem"}
    invoke_command("policy", "init", "first", *members, **options)
    signatures = [sign_proposal("first", name) for name in "ab"]
    invoke_command("policy", "apply", "first", *signatures, chain=CHAIN_FILE)
    options = {"service_id": PolicyChain.read(CHAIN_FILE).service_id, "policy": CHAIN_FILE}
    for name in "ab":
        config = f"{name}/silo.toml"
        invoke_command(
            "silo", "join", config=config, coordinator="http://unused.invalid", **options
        )


def test_first_policy_has_word_vectors_by_default():
    assert PolicyChain.read(CHAIN_FILE).current.word_vector_digest == HUB_DIGEST


@pytest.mark.parametrize(
    ("flags", "expected_code"),
    [
        (["--suspend-member=a", "--remove-member=b"], "invalid_change"),
        (["--remove-member=d"], "invalid_change"),
        (["--add-member=a/join-request.json"], "invalid_change"),
        (["--add-member=a/member.key"], "invalid_file"),
        (["--add-platform-root=a/silo.toml"], "invalid_file"),
        ([f"--revoke-measurement={MEASUREMENT}"], "invalid_policy"),
        (["--approve-measurement=abc"], "invalid_policy"),
        (["--signature-threshold=1"], "invalid_policy"),
        (["--quorum=0"], "invalid_policy"),
        (["--population=0"], "invalid_policy"),
        (["--document-count=a=0"], "invalid_policy"),
        (["--document-count=d=5"], "invalid_policy"),
        (["--document-count=a"], "invalid_argument"),
        (["--word-vector-digest=abc"], "invalid_policy"),
        (["--new-storage-key"], "missing_option"),
        ([f"--approve-measurement={'b' * 96}", "--retire-old-code=2020-01-01"], "invalid_change"),
    ],
)
def test_invalid_change_writes_no_proposal(flags, expected_code):
    with expect_error(expected_code):
        invoke_command("policy", "propose", "next", *flags, chain=CHAIN_FILE)
    assert not Path("next").exists()


@pytest.mark.parametrize(
    ("store_ports", "aggregator_count"),
    [([1, 2, 3, 4, 5], 1), ([1, 2], 1), ([1, 1, 2], 1), ([1, 2, 3], 0), ([], 1)],
)
def test_addresses_must_cover_exactly_the_slots(store_ports, aggregator_count):
    def propose_addresses(ports, count):
        flags = [*(f"--store=host:{port}" for port in ports), *["--aggregator=host:9"] * count]
        invoke_command("policy", "propose", "next", *flags, chain=CHAIN_FILE)

    with expect_error("invalid_change"):
        propose_addresses(store_ports, aggregator_count)
    propose_addresses([1, 2, 3], 1)
    assert Path("next").exists()


def test_difference_shows_only_what_changes(capsys):
    invoke_command("policy", "propose", "next", chain=CHAIN_FILE, suspend_member="c", quorum=1)
    capsys.readouterr()
    invoke_command("policy", "diff", "next", chain=CHAIN_FILE)
    output = capsys.readouterr().out
    assert "- member 'c' state: active\n+ member 'c' state: suspended\n" in output
    assert "- quorum: 2\n+ quorum: 1\n" in output
    assert "signing_key" not in output


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("population", 1234),
        ("word_vector_digest", "ab" * 32),
        ("investigator_lookup_limit", 0),
        ("member_lookup_limit", 7),
        ("silence_margin_ms", 90),
    ],
)
def test_search_setting_appears_in_the_difference(capsys, name, value):
    capsys.readouterr()
    invoke_command("policy", "propose", "next", chain=CHAIN_FILE, **{name: value})
    assert f"+ {name}: {value}\n" in capsys.readouterr().out


def test_declared_sizes_accumulate_and_end_with_the_membership(capsys):
    def apply_change(name, *flags):
        invoke_command("policy", "propose", name, *flags, chain=CHAIN_FILE)
        signatures = [sign_proposal(name, member) for member in "ab"]
        invoke_command("policy", "apply", name, *signatures, chain=CHAIN_FILE)
        chain = PolicyChain.read(CHAIN_FILE)
        for member in "ab":
            TrustDirectory(Path(member, "trust")).write_chain(chain)
        return chain.current.member_sizes

    assert PolicyChain.read(CHAIN_FILE).current.member_sizes == (1, 1, 1)
    assert apply_change("second", "--document-count=a=900", "--document-count=c=7") == (900, 7, 7)
    assert "+ member 'a' document_count: 900\n" in capsys.readouterr().out
    assert apply_change("third", "--document-count=b=20", "--remove-member=c") == (900, 20)


def test_chain_grows_only_with_a_majority_for_the_same_proposal():
    for quorum, proposal in enumerate(("left", "right"), 1):
        invoke_command("policy", "propose", proposal, chain=CHAIN_FILE, quorum=quorum)
    first, other = sign_proposal("left", "a"), sign_proposal("right", "b")
    with expect_error("invalid_policy"):
        invoke_command("policy", "apply", "left", first, first, chain=CHAIN_FILE)
    with expect_error("invalid_signature"):
        invoke_command("policy", "apply", "left", first, other, chain=CHAIN_FILE)
    with expect_error("already_signed"):
        sign_proposal("left", "b")
    assert PolicyChain.read(CHAIN_FILE).version == 1
    second = sign_proposal("left", "b", "--supersede")
    for _ in range(2):
        invoke_command("policy", "apply", "left", first, second, chain=CHAIN_FILE)
    assert PolicyChain.read(CHAIN_FILE).version == 2


def test_member_signs_only_a_policy_that_lists_its_keys_and_that_it_has_joined():
    create_member("unlisted", "a")
    with expect_error("unknown_member"):
        sign_proposal("first", "unlisted")
    invoke_command("policy", "propose", "next", chain=CHAIN_FILE)
    with expect_error("not_joined"):
        sign_proposal("next", "c")


def test_join_takes_the_next_keys_that_the_policy_lists():
    listed_keys = Path("c/member.key").read_bytes()
    Path("c/member.key").rename("c/member.key.next")
    create_member("replaced", "c")
    Path("replaced/member.key").rename("c/member.key")
    options = {"service_id": PolicyChain.read(CHAIN_FILE).service_id, "policy": CHAIN_FILE}
    invoke_command(
        "silo", "join", config="c/silo.toml", coordinator="http://unused.invalid", **options
    )
    assert Path("c/member.key").read_bytes() == listed_keys


def test_output_never_replaces_a_chain_or_a_key():
    paths = [CHAIN_FILE, Path("a/member.key")]
    old_contents = [path.read_bytes() for path in paths]
    with expect_error("already_exists"):
        invoke_command("policy", "propose", CHAIN_FILE, chain=CHAIN_FILE)
    invoke_command("policy", "propose", "next", chain=CHAIN_FILE)
    with expect_error("already_exists"):
        invoke_command("policy", "sign", "next", config="a/silo.toml", output=paths[1])
    with expect_error("already_exists"):
        invoke_command("silo", "renew", config="a/silo.toml", output=paths[1])
    assert [path.read_bytes() for path in paths] == old_contents


def test_removed_member_renews_its_last_entry():
    chain = PolicyChain.read(CHAIN_FILE)
    invoke_command("policy", "propose", "removal", "--remove-member=b", chain=CHAIN_FILE)
    options = {"service_id": chain.service_id, "coordinator": "http://unused.invalid"}
    invoke_command("silo", "join", config="c/silo.toml", policy=CHAIN_FILE, **options)
    signatures = [sign_proposal("removal", name) for name in "ac"]
    invoke_command("policy", "apply", "removal", *signatures, chain=CHAIN_FILE)
    TrustDirectory(Path("b/trust")).write_chain(PolicyChain.read(CHAIN_FILE))
    invoke_command("silo", "renew", config="b/silo.toml", output="renewal.json")
    renewal = read_json(Path("renewal.json"), Member)
    assert renewal.signing_key == chain.current.members_by_name["b"].signing_key
