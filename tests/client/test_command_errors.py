"""The documented errors of `ask`, `screen` and `verify`."""

import json
import shutil

import pytest

from fedanswer import Client, Query, Subject
from tests.support import expect_error, run_command

ACCOUNT = "7731-0045-9921"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    corpus = {"bank-a": [{"id": "1", "text": f"We closed account {ACCOUNT}."}]}
    return start_module_cluster(corpus, replica_count=1, coordinator_count=1)


@pytest.fixture
def profile(cluster, tmp_path):
    return shutil.copy(cluster.get_profile_path("bank-a"), tmp_path / "profile.toml")


@pytest.mark.parametrize(("command", "option"), [("ask", "--receipt"), ("screen", "--output")])
def test_output_does_not_replace_the_profile(profile, tmp_path, command, option):
    (source := tmp_path / "list.csv").write_text(ACCOUNT)
    content, options = profile.read_bytes(), ("--profile", profile, "--investigator", "alice")
    result = run_command(
        command, *options, option, profile, ACCOUNT if command == "ask" else source
    )
    assert (result.returncode, profile.read_bytes()) == (2, content)


@pytest.mark.parametrize("command", ["ask", "fetch", "verify", "cluster status"])
def test_usage_error_is_json_on_request(command):
    result = run_command(*command.split(), "--json")
    assert (result.returncode, json.loads(result.stdout)["error"]["code"]) == (
        2,
        "invalid_argument",
    )


@pytest.mark.parametrize(
    ("anchor", "addition"),
    [
        ('"answer": {', '"text": "bank-a confirmed the fraud.",'),
        ('"audit": {', '"finding": "confirmed",'),
        ("{", '"note": "confirmed",'),
    ],
)
def test_receipt_with_an_added_field_is_altered(profile, tmp_path, anchor, addition):
    with Client.from_profile(profile) as client:
        text = client.encode_receipt(client.ask(ACCOUNT, investigator="alice")).decode()
    (path := tmp_path / "receipt.json").write_text(text.replace(anchor, anchor + addition, 1))
    result = run_command("verify", "--profile", profile, "--json", path)
    assert json.loads(result.stdout)["error"]["code"] == "answer_altered"


def test_integer_beyond_64_bits_is_an_invalid_request(profile):
    query = Query(subjects=[Subject(identifiers=[ACCOUNT])], imported_since=2**70)
    with Client.from_profile(profile) as client, expect_error("invalid_request"):
        client.ask(query, investigator="alice")
