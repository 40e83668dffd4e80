"""What a real silo receives of a question (P8), and the commands that show it."""

import json
import os
import pty
import re
import subprocess
import sys
from datetime import date

import msgspec
import pytest

from fedanswer import (
    AsyncClient,
    Client,
    Query,
    RefusalError,
    SelectionRequiredError,
    SiloAdmin,
    Subject,
)
from fedanswer.common.protocol.fanout import FanoutKind
from fedanswer.member.answers.notices import SHIFTED_RECORDS
from fedanswer.member.silo.release.batches import decode_batch
from tests.index.support import open_collection
from tests.promises.test_hostile_silo import HOSTILE, MockSilo, connect_silo

ASKER = "bank-a"
NOTES = [f"Account 5501288170 received mule deposit {number}." for number in range(12)]
NARRATIVE = (
    "Case summary {case}. Our customer {name}, DOB {birth}, phone {phone}, SSN {ssn}, was "
    "diagnosed with {diagnosis} last year. She holds {balance}. A caller persuaded "
    "her to {first}, and then to {second}. She wired the rest to Thanh Nguyen, account 5501288170, "
    "before a teller could warn her. We filed a SAR that mentions {filed} on 2 May 2026."
)
CANARIES = {
    "name": "Ottoline Zqxvarnik",
    "case": "FR-2291",
    "birth": "11/23/1943",
    "phone": "614-555-0188",
    "balance": "$73418",
    "ssn": "219-09-9999",
    "diagnosis": "qwzxomyelitis",
    "filed": "CANARY-7f3a92bc",
}
OTHER_VALUES = {"name": "Mary Jones", "ssn": "536-22-8174", "diagnosis": "cancer", "filed": "gold"}
OTHER_VALUES |= {"case": "FR-77", "birth": "1/2/1950", "phone": "212-555-0101", "balance": "$900"}
SHORT_CASE = "Our customer June Roe paid account 5501288170."
PAYEE = ["Thanh Nguyen", "5501288170"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    texts = {
        ASKER: ["A routine address change."],
        "bank-b": [*NOTES, "Lena Marchetti, DOB 02/17/1984, deposited altered checks."],
        HOSTILE: ["A routine address change."],
    }
    corpus = {
        silo: [{"id": str(index), "text": text} for index, text in enumerate(notes)]
        for silo, notes in texts.items()
    }
    cluster = start_module_cluster(corpus, quorum=2, replica_count=1, coordinator_count=1)
    cluster.stop_node(HOSTILE)
    return cluster


class RecordingSilo(MockSilo):
    """Holds a member's key, and keeps every message that it decrypts from the enclave."""

    def __init__(self, collection):
        super().__init__(collection)
        self.messages = []

    def handle_message(self, link, kind, payload):
        self.messages.append((kind, bytes(payload)))
        super().handle_message(link, kind, payload)


def create_command(profile_path, *arguments):
    profile = ["--profile", profile_path, "--investigator", "alice"]
    return [sys.executable, "-m", "fedanswer", "ask", *profile, *arguments]


def run_ask(cluster, *arguments):
    command = create_command(cluster.get_profile_path(ASKER), *arguments)
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


async def test_silo_receives_only_the_preview(cluster, tmp_path):
    steps = ["withdraw savings", "buy bullion"]
    question = NARRATIVE.format(first=steps[0], second=steps[1], **CANARIES)
    other_question = NARRATIVE.format(first=steps[1], second=steps[0], **OTHER_VALUES)
    with open_collection(tmp_path) as collection:
        async with (
            connect_silo(cluster, RecordingSilo(collection)) as silo,
            AsyncClient.from_profile(cluster.get_profile_path(ASKER)) as client,
        ):
            with pytest.raises(RefusalError, match="purpose"):
                await client.ask("mules", investigator="alice", purpose="SAR on Ottoline Zqxvarnik")
            with pytest.raises(SelectionRequiredError):
                await client.ask(question, investigator="alice", wait_for_all=True)
            for text in (question, other_question):
                answer = await client.ask(
                    text, investigator="alice", select=PAYEE, wait_for_all=True
                )
                assert HOSTILE in answer.contributed
                saved = answer.to_json() + client.encode_receipt(answer)
                for name in ("ssn", "diagnosis", "filed"):
                    assert CANARIES[name].encode() not in saved
    batches = [decode_batch(data) for kind, data in silo.messages if kind == FanoutKind.BATCH]
    plan, other_plan = [plan for _, search in batches for plan in search.plans.plans]
    # Equal plans hold no hash of a private value, and nothing of the word order.
    assert plan == other_plan
    assert "bullion" in plan.terms
    received = b" ".join(data for _, data in silo.messages).lower()
    for word in re.findall(r"\w{4,}", " ".join(CANARIES.values()).lower()):
        assert word.encode() not in received
    output = run_ask(cluster, "--dry-run", "--json", "--select", "5,6", question)
    preview = json.loads(output)["members_receive"]
    assert (preview.pop("asker"), preview.pop("purpose")) == ("bank-a/alice", answer.audit.purpose)
    preview["subjects"] = [list(subject.values()) for subject in preview["subjects"]]
    assert list(preview.values()) == json.loads(msgspec.json.encode(plan))


def test_dry_run_shows_what_is_withheld_apart_from_what_is_sent(cluster):
    question = "Has anyone seen romance scams since 2026-03-01? Our case 2026-88412."
    output = run_ask(cluster, "--dry-run", "--select", "none", question)
    local, _, sent = output.partition("Every member would receive")
    assert "2026-88412" in local
    assert "2026-88412" not in sent
    assert re.search(r"Terms: romance, scams\n  Typology cues: [^:]+\n  Since: 2026-03-01", sent)


def test_program_gets_the_candidates_unless_its_profile_has_a_default(cluster, tmp_path):
    profile_path = cluster.get_profile_path(ASKER)
    command = create_command(profile_path, "--json", SHORT_CASE)
    result = subprocess.run(command, capture_output=True, stdin=subprocess.DEVNULL, check=False)
    error = json.loads(result.stdout)["error"]
    assert (result.returncode, error["code"]) == (3, "selection_required")
    assert error["candidates"][1] == {"number": 2, "text": "5501288170", "kind": "account"}
    (tmp_path / "profile.toml").write_text(f'select = "all"\n{profile_path.read_text()}')
    with Client.from_profile(tmp_path / "profile.toml") as client:
        assert len(client.ask(SHORT_CASE, investigator="alice").query.subjects) == 2
        assert len(client.ask(SHORT_CASE, investigator="alice", select=[2]).query.subjects) == 1


@pytest.mark.parametrize(("replies", "expected_exit_code"), [(b"7\n2\n", 0), (b"\n", 3)])
def test_terminal_prompts_until_the_selection_is_valid(cluster, replies, expected_exit_code):
    controller, terminal = pty.openpty()
    os.write(controller, replies)
    command = create_command(cluster.get_profile_path(ASKER), SHORT_CASE)
    result = subprocess.run(
        command, stdin=terminal, stderr=terminal, stdout=subprocess.PIPE, check=False, timeout=60
    )
    prompt = os.read(controller, 4096)
    os.close(controller)
    os.close(terminal)
    assert result.returncode == expected_exit_code
    assert b"1. June Roe (name)" in prompt
    assert (b"Subject: account 5501288170" in result.stdout) == (expected_exit_code == 0)
    assert b"Subject: June Roe" not in result.stdout


def test_next_page_cites_other_records(cluster):
    outputs = [run_ask(cluster, "--page", page, "account 5501288170") for page in "12"]
    assert "Searched\n  Subject: account 5501288170" in outputs[0]
    first, second = [set(re.findall(r"\[\d+\] ([0-9a-f]{16,})", output)) for output in outputs]
    assert first
    assert second
    assert first.isdisjoint(second)


def test_each_program_continues_its_own_page(cluster):
    question, profile_path = "account 5501288170", cluster.get_profile_path(ASKER)
    with (
        Client.from_profile(profile_path) as early,
        Client.from_profile(profile_path) as late,
        SiloAdmin.from_config(cluster.get_silo_config_path("bank-b")) as silo,
    ):

        def list_shifted_silos(client, **options):
            answer = client.ask(question, investigator="alice", page=2, **options)
            gaps = [gap for gap in answer.not_searched if gap.text == SHIFTED_RECORDS]
            return [name for gap in gaps for name in gap.silos]

        stale = early.ask(question, investigator="alice")
        silo.retract_documents(silo.resolve_references([stale.citations[0].reference]))
        current = late.ask(question, investigator="alice")
        assert list_shifted_silos(late) == []
        assert list_shifted_silos(early) == ["bank-b"]
        assert list_shifted_silos(early, previous_page=current.id) == []
        assert list_shifted_silos(late, previous_page=stale) == ["bank-b"]
        with pytest.raises(RefusalError, match="does not follow previous_page"):
            late.ask(question, investigator="alice", previous_page=current)
    for answer in (stale, current):
        output = run_ask(cluster, "--page", "2", "--previous-page", answer.id, question)
        assert (SHIFTED_RECORDS in output) == (answer is stale)


def test_blocking_client_sends_a_typed_query(cluster):
    query = Query(subjects=[Subject(name="Lena Marchetti", birth_date=date(1984, 2, 17))])
    with Client.from_profile(cluster.get_profile_path(ASKER)) as client:
        answer = client.ask(query, investigator="alice")
    assert answer.query == query
    assert [match.silo for match in answer.matches] == ["bank-b"]
