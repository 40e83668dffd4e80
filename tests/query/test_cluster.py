"""What a real silo receives of a question (P8), and the commands that show it."""

import json
import re
import subprocess
import sys
from datetime import date

import msgspec
import pytest

from fedanswer import AsyncClient, Client, Query, RefusalError, Subject
from fedanswer.common.protocol.fanout import FanoutKind
from fedanswer.member.silo.batches import decode_batch
from tests.index.support import open_collection
from tests.promises.test_hostile_silo import HOSTILE, MockSilo, connect_silo

ASKER = "bank-a"
NOTES = [f"Account 5501288170 received mule deposit {number}." for number in range(12)]
NARRATIVE = (
    "Our customer {name}, SSN {ssn}, was diagnosed with {diagnosis} last year. A caller persuaded "
    "her to {first}, and then to {second}. She wired the rest to Thanh Nguyen, account 5501288170, "
    "before a teller could warn her. We filed a SAR that mentions {filed} on 2 May 2026."
)
CANARIES = {
    "name": "Ottoline Zqxvarnik",
    "ssn": "219-09-9999",
    "diagnosis": "qwzxomyelitis",
    "filed": "CANARY-7f3a92bc",
}
OTHER_VALUES = {"name": "Mary Jones", "ssn": "536-22-8174", "diagnosis": "cancer", "filed": "gold"}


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


def run_ask(cluster, *arguments):
    profile = ["--profile", cluster.get_profile_path(ASKER), "--investigator", "alice"]
    command = [sys.executable, "-m", "fedanswer", "ask", *profile, *arguments]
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
            for text in (question, other_question):
                answer = await client.ask(text, investigator="alice", wait_for_all=True)
                assert HOSTILE in answer.contributed
                saved = answer.to_json() + client.encode_receipt(answer)
                for name in ("ssn", "diagnosis", "filed"):
                    assert CANARIES[name].encode() not in saved
    batches = [decode_batch(data) for kind, data in silo.messages if kind != FanoutKind.ASKERS]
    plan, other_plan = [plan for _, search in batches for plan in search.plans.plans]
    # Equal plans hold no hash of a private value, and nothing of the word order.
    assert plan == other_plan
    assert "bullion" in plan.terms
    received = b" ".join(data for _, data in silo.messages).lower()
    for word in re.findall(r"\w{4,}", " ".join(CANARIES.values()).lower()):
        assert word.encode() not in received
    preview = json.loads(run_ask(cluster, "--dry-run", "--json", question))["members_receive"]
    assert (preview.pop("asker"), preview.pop("purpose")) == ("bank-a/alice", answer.audit.purpose)
    preview["subjects"] = [list(subject.values()) for subject in preview["subjects"]]
    assert list(preview.values()) == json.loads(msgspec.json.encode(plan))


def test_dry_run_shows_what_is_withheld_apart_from_what_is_sent(cluster):
    question = "Has anyone seen romance scams since 2026-03-01? Our case 2026-88412."
    local, _, sent = run_ask(cluster, "--dry-run", question).partition("Every member would receive")
    assert "2026-88412" in local
    assert "2026-88412" not in sent
    assert re.search(r"Terms: romance, scams\n  Typology cues: [^:]+\n  Since: 2026-03-01", sent)


def test_next_page_cites_other_records(cluster):
    outputs = [run_ask(cluster, "--page", page, "account 5501288170") for page in "12"]
    assert "Searched\n  Subject: account 5501288170" in outputs[0]
    first, second = [set(re.findall(r"\[\d+\] ([0-9a-f]{16,})", output)) for output in outputs]
    assert first
    assert second
    assert first.isdisjoint(second)


def test_blocking_client_sends_a_typed_query(cluster):
    query = Query(subjects=[Subject(name="Lena Marchetti", birth_date=date(1984, 2, 17))])
    with Client.from_profile(cluster.get_profile_path(ASKER)) as client:
        answer = client.ask(query, investigator="alice")
    assert answer.query == query
    assert [match.silo for match in answer.matches] == ["bank-b"]
