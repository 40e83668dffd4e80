"""The console shows the history and the answers that release 0.1.0 saved."""

import json

import pytest
from playwright.sync_api import expect

from fedanswer.cluster.local import LocalCluster
from tests.compatibility.test_release_0_1_0 import (
    ANSWER_NAMES,
    extract_deployment,
    read_archived_text,
    run_upgraded_cluster,
)
from tests.gateway.console import click_button, get_history_entries


@pytest.fixture(scope="module")
def console_url(tmp_path_factory):
    with run_upgraded_cluster(extract_deployment(tmp_path_factory)) as deployment:
        yield LocalCluster(deployment.directory).get_console_url()


def test_answers_of_format_1_are_listed_displayed_and_refined(console_url, blank_page):
    page = blank_page
    page.goto(console_url)
    page.get_by_label("Investigator name").fill("alice")
    page.keyboard.press("Enter")
    history = json.loads(read_archived_text("expected/outputs.json"))["gateway_history"]
    expect(get_history_entries(page)).to_have_count(len(history))
    for name in ANSWER_NAMES:
        answer = json.loads(read_archived_text(f"expected/{name}.answer"))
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
