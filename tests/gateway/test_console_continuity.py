"""The console keeps what the person typed, opened, focused and scrolled to."""

import secrets

from playwright.sync_api import expect

from tests.gateway.console import (
    ONE_MATCH,
    ask_during_pause,
    ask_question,
    check_accessibility,
    click_button,
    expect_heading,
    get_history_entries,
)
from tests.gateway.support import ACCOUNT, NARRATIVE, PHONE, import_text

PHONE_VIEWPORT = {"width": 360, "height": 640}


def test_late_reply_keeps_the_dialog_open_lists_and_position(page, cluster):
    account, held_routes = f"44{secrets.randbelow(10**10):010}", []
    for silo in ("bank-b", "bank-c"):
        import_text(cluster, silo, f"Account {account} was reviewed at {silo}.")
    page.set_viewport_size(PHONE_VIEWPORT)
    # The console applies the second answer only once it has that answer's details.
    page.route("**/details", lambda route: held_routes.append(route))
    page.get_by_label("Question").fill(f"account {account}")
    ask_during_pause(page, cluster, "bank-b")
    expect_heading(page, ONE_MATCH)
    page.get_by_text("Saved answer text").click()
    card = page.locator("article[aria-label=bank-c]")
    card.evaluate("(card) => scrollBy(0, card.getBoundingClientRect().top - 20)")
    click_button(card, "Contact bank-c")
    top = card.bounding_box()["y"]
    while len(held_routes) < 2:
        page.wait_for_timeout(50)
    held_routes[1].continue_()
    expect_heading(page)
    expect(page.get_by_role("dialog")).to_contain_text("Contact bank-c")
    expect(page.locator(".saved-text")).to_be_visible()
    assert abs(card.bounding_box()["y"] - top) <= 1
    click_button(page, "Close")
    expect(card.get_by_role("button", name="Contact bank-c")).to_be_focused()
    expect(card.locator("blockquote")).to_contain_text("reviewed at bank-c")


def test_editor_waits_for_the_gateway_instead_of_opening_empty(page):
    page.route("**/preview", lambda route: route.abort())
    page.get_by_label("Question").fill(f"account {ACCOUNT}")
    click_button(page, "Edit search")
    expect(page.get_by_label("Preview")).to_contain_text("unreachable")
    page.unroute("**/preview")
    expect(page.get_by_label("Value")).to_have_value(ACCOUNT)


def test_unsent_narrative_survives_other_questions(page):
    ask_question(page, "Lena Marchetti")
    expect_heading(page, ONE_MATCH)
    question = page.get_by_label("Question")
    question.fill(NARRATIVE)
    click_button(page.get_by_role("article", name="bank-b"), PHONE)
    expect(page.get_by_role("row", name=PHONE)).to_contain_text("bank-c")
    expect(question).to_have_value(NARRATIVE)
    click_button(page, "Refine")
    expect(page.get_by_label("Value")).to_have_value(PHONE)
    click_button(page, "Restore it")
    expect(question).to_have_value(NARRATIVE)


def test_typing_after_refine_keeps_the_dates(page):
    page.get_by_label("Records from").fill("2026-03-01")
    ask_question(page)
    click_button(page, "Refine")
    expect(page.get_by_label("Value")).to_have_value(ACCOUNT)
    page.get_by_label("Question").fill(f"account {ACCOUNT} ")
    expect(page.get_by_label("Value")).to_have_value(ACCOUNT)
    page.get_by_label("Question").fill(f"account {ACCOUNT} or {PHONE}")
    expect(page.get_by_label("Preview")).to_contain_text(PHONE)
    expect(page.get_by_label("Preview")).to_contain_text("from Mar 1, 2026")


def test_history_is_one_tap_away_on_a_phone(page):
    page.set_viewport_size(PHONE_VIEWPORT)
    ask_question(page)
    expect_heading(page)
    expect(get_history_entries(page)).not_to_be_in_viewport()
    click_button(page, "History")
    expect(get_history_entries(page)).to_be_in_viewport()
    check_accessibility(page)
