"""An investigator works a mule ring from one account to a confirmed hold and an exported case."""

import json
import zipfile

import pytest
from playwright.sync_api import expect

from tests.gateway.console import (
    ask_question,
    check_accessibility,
    check_narrow_layout,
    click_button,
    expect_heading,
    sign_in,
)
from tests.gateway.support import MARKUP, run_member_gateway
from tests.support import run_command


def create_record(text, month):
    return [{"id": f"CASE-{month}", "text": text, "created_at": f"2026-{month:02}-10T00:00:00Z"}]


RING = {
    "bank-a": create_record("A customer reported a wire to account 7731-0045-9921.", 1),
    "bank-b": create_record(
        "Account 7731-0045-9921 of Thaddeus Oyelaran paid account 6620-1187-3345 the same day.", 2
    ),
    "bank-c": create_record("Thaddeus Oyelaran gave the phone (415) 555-0134 when he applied.", 3),
    "bank-d": create_record("Account 6620-1187-3345 received five wires. Its PIN is 4421.", 5),
    "bank-e": create_record("A recruiter called our customer from (415) 555-0134.", 4),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(RING, replica_count=1, coordinator_count=1, gateway=True, quorum=5)


@pytest.fixture
def desk_page(tmp_path, cluster, issuer, browser):
    with (
        run_member_gateway(tmp_path, cluster, "bank-d", issuer) as gateway,
        browser.new_context() as context,
    ):
        (page := context.new_page()).goto(gateway.url)
        sign_in(page, "erin", name="Erin Walsh", groups=["fraud", "desk"])
        yield page


def open_case(page):
    page.get_by_role("navigation", name="History").get_by_role("link", name="FR-RING").first.click()
    expect(page.get_by_role("region", name="Timeline")).to_be_visible()


def search_new_subjects(page, expected_labels):
    open_case(page)
    click_button(page, "Search new subjects")
    expect(page.get_by_role("dialog").locator("label")).to_contain_text(expected_labels)
    expect(page.get_by_role("dialog").get_by_role("checkbox")).to_have_count(len(expected_labels))
    expect(page.get_by_role("button", name="Ask about 0 subjects")).to_be_disabled()
    click_button(page, "Select all")
    click_button(page, f"Ask about {len(expected_labels)} subject")


def test_mule_ring_from_one_account_to_a_hold_and_an_exported_case(
    page, desk_page, cluster, download_file, investigator, tmp_path
):
    page.get_by_label("Case reference").fill("FR-RING")
    ask_question(page, "account 7731-0045-9921")
    expect_heading(page, "1 other member has matching records")
    search_new_subjects(page, ["Thaddeus Oyelaran", "6620-1187-3345"])
    expect_heading(page, "3 other members have matching records")
    search_new_subjects(page, ["555-0134"])
    expect(page.get_by_role("article", name="bank-e")).to_be_visible()
    open_case(page)
    timeline = page.get_by_role("region", name="Timeline").get_by_role("listitem")
    expect(timeline).to_contain_text(["bank-a", "bank-b", "bank-c", "bank-e", "bank-d"])
    expect(timeline).to_have_count(5)

    click_button(page, "Contact bank-d")
    page.get_by_label("Kind").select_option("hold")
    text = f"Please hold account 6620-1187-3345 {MARKUP}. Our card is 4111 1111 1111 1111."
    page.get_by_label("Message").fill(text)
    click_button(page, "Send request")
    expect(page.get_by_role("alert")).to_contain_text("**** **** **** 1111")
    check_accessibility(page)
    click_button(page, "Send the masked text")
    expect(page.get_by_role("heading", name="Request to hold funds to bank-d")).to_be_visible()

    desk_page.get_by_role("link", name="Requests").click()
    received = desk_page.get_by_role("region", name="Received")
    received.get_by_role("link", name="Request to hold funds from bank-a").click()
    messages = desk_page.get_by_role("list", name="Messages")
    expect(messages).to_contain_text(MARKUP)
    expect(messages).to_contain_text(investigator)
    assert "4111" not in messages.inner_text() and "FR-RING" not in desk_page.content()
    click_button(desk_page, "Open 1 cited record")
    expect(desk_page.get_by_role("dialog")).to_contain_text(RING["bank-d"][0]["text"])
    click_button(desk_page.get_by_role("dialog"), "Close")
    desk_page.get_by_label("Owner").select_option(label="Erin Walsh")
    expect(desk_page.get_by_text("Owner saved")).to_be_visible()
    check_accessibility(desk_page)
    check_narrow_layout(desk_page)
    desk_page.get_by_label("Message", exact=True).fill("We hold $9,400.")
    desk_page.get_by_label("Hold", exact=True).select_option("held")
    desk_page.get_by_label("Close this thread").check()
    click_button(desk_page, "Send reply")
    expect(desk_page.get_by_role("button", name="Send reply")).to_have_count(0)

    page.bring_to_front()
    expect(page.get_by_role("list", name="Messages")).to_contain_text("Funds are held")
    page.get_by_role("main").get_by_role("link", name="Case FR-RING").click()
    expect(page.get_by_role("region", name="Requests of this case")).to_contain_text(
        "Funds are held"
    )
    check_accessibility(page)
    with zipfile.ZipFile(download_file("Export with receipts", "case-FR-RING.zip")) as archive:
        archive.extractall(tmp_path / "case")
    [thread] = json.loads((tmp_path / "case/requests.json").read_text())
    assert (thread["member"], thread["hold_status"], thread["state"]) == (
        "bank-d",
        "held",
        "closed",
    )
    assert all(silo in (tmp_path / "case/case.txt").read_text() for silo in RING)
    receipts = sorted((tmp_path / "case/receipts").iterdir())
    assert len(receipts) == 3
    for receipt in receipts:
        result = run_command("verify", receipt, "--profile", cluster.get_profile_path("bank-a"))
        assert "Valid receipt" in result.stdout
