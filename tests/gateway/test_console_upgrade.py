"""The console shows the history and the answers that release 0.1.0 saved."""

import json

import pytest
from playwright.sync_api import expect

from fedanswer.cluster.local import LocalCluster
from tests.compatibility.release import ANSWER_NAMES, Release, run_upgraded_cluster
from tests.gateway.console import click_button, get_history_entries

RELEASE = Release("0.1.0")


@pytest.fixture(scope="module")
def console_url(tmp_path_factory):
    deployment = RELEASE.extract_deployment(tmp_path_factory.mktemp("release"))
    with run_upgraded_cluster(deployment):
        yield LocalCluster(deployment.directory).get_console_url()


def test_answers_of_format_1_are_listed_displayed_and_refined(console_url, blank_page):
    page = blank_page
    page.goto(console_url)
    page.get_by_label("Investigator name").fill("alice")
    page.keyboard.press("Enter")
    history = json.loads(RELEASE.read_text("expected/outputs.json"))["gateway_history"]
    expect(get_history_entries(page)).to_have_count(len(history))
    for name in ANSWER_NAMES:
        answer = json.loads(RELEASE.read_text(f"expected/{name}.answer"))
        page.evaluate("(id) => { location.hash = `case=${id}`; }", answer["id"])
        for label in {label for match in answer["matches"] for label in match["identifiers"]}:
            expect(page.get_by_label("Case overview")).to_contain_text(label)
        page.evaluate("(id) => { location.hash = `answer=${id}`; }", answer["id"])
        expect(page.get_by_label("Attestation")).to_contain_text(answer["id"])
        expect(page.get_by_label("Attestation")).to_contain_text("verified its signed receipt")
        for citation in answer["citations"]:
            item = page.locator(".citation", has_text=citation["reference"])
            expect(item).to_contain_text(citation["excerpt"] or "No excerpt. The member releases")
    click_button(page, "Refine")
    expect(page.get_by_label("Records from")).to_have_value(answer["audit"]["since"])
    expect(page.locator("#members-receive")).to_contain_text("alder-bank/alice")
