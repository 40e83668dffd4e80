"""The console in Chromium, with a real cluster and a real identity provider."""

import shutil
import signal
import subprocess

import pytest
from axe_playwright_python.sync_playwright import Axe
from playwright.sync_api import Error, expect, sync_playwright

from fedanswer import Client
from tests.gateway.provider import register_user
from tests.gateway.support import ACCOUNT, MARKUP
from tests.support import COMMAND, expect_error

CHROMIUM = next(filter(None, map(shutil.which, ("chromium", "google-chrome"))), None)

pytestmark = pytest.mark.skipif(not CHROMIUM, reason="chromium is not on PATH")
expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def page(gateway, browser):
    with browser.new_context() as context:
        script_errors = []
        context.on("weberror", lambda event: script_errors.append(event.error))
        yield context.new_page()
        assert script_errors == []


@pytest.fixture
def sign_in(page, gateway):
    def sign_in_as(subject, **claims):
        register_user(subject, **claims)
        page.goto(gateway.url)
        page.get_by_role("link", name="single sign-on").click()
        page.locator("input[name=sub]").fill(subject)
        page.keyboard.press("Enter")

    return sign_in_as


def ask_question(page, question=f"account {ACCOUNT}"):
    page.get_by_label("Question").fill(question)
    page.get_by_role("button", name="Ask all members").dblclick()


def expect_heading(page, text="2 other members have matching records"):
    expect(page.locator("#answer-heading")).to_have_text(text)


def check_accessibility(page):
    for color_scheme in ("light", "dark"):
        page.emulate_media(color_scheme=color_scheme)
        results = Axe().run(page)
        assert results.violations_count == 0, results.generate_report()


def test_sign_in_ask_export_and_sign_out(page, sign_in, cluster):
    sign_in("e1", name="Dana Ortiz")
    expect(page.get_by_role("banner")).to_contain_text("Dana Ortiz")
    page.get_by_label("Purpose").fill("mule network")
    page.get_by_label("Case reference").fill("FR/7")
    page.get_by_label("Records from").fill("2026-03-01")
    ask_question(page)
    expect_heading(page, "1 other member has matching records")
    expect(page.locator("#answer-heading")).to_be_focused()
    expect(page.get_by_role("article").locator("mark")).to_have_text(["7731 0045 9921"])
    expected_fields = ["bank-a/e1", "mule network", "FR/7", "from 2026-03-01"]
    expect(page.get_by_label("Summary").locator("dd")).to_contain_text(expected_fields)
    expect(page.get_by_label("Attestation")).to_contain_text("The hardware is simulated")
    check_accessibility(page)

    with page.expect_download() as download:
        page.get_by_role("button", name="Export with receipt").click()
    assert download.value.suggested_filename.startswith("receipt-FR-7-")
    arguments = ["verify", download.value.path(), "--profile", cluster.get_profile_path("bank-a")]
    output = subprocess.check_output([*COMMAND, *arguments])
    assert b"Valid receipt" in output

    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_role("link", name="single sign-on")).to_be_visible()
    check_accessibility(page)


def test_person_outside_the_required_group_is_told_why(page, sign_in):
    sign_in("teller", groups=["staff"])
    expect(page.get_by_role("alert")).to_contain_text("not authorized as an investigator")


def test_markup_stays_text_and_the_page_fits_a_narrow_screen(page, sign_in):
    sign_in("e2", name=MARKUP)
    page.get_by_label("Purpose").fill(MARKUP)
    page.get_by_label("Case reference").fill(MARKUP + "x" * 200)
    ask_question(page, f"account {ACCOUNT} {MARKUP}")
    expect(page.get_by_role("article", name="bank-c")).to_contain_text(MARKUP)
    expect(page.locator("b, img[onerror]")).to_have_count(0)
    with pytest.raises(Error, match="TrustedHTML"):
        page.evaluate("document.body.innerHTML = 'text'")
    page.set_viewport_size({"width": 320, "height": 640})
    assert page.evaluate("document.documentElement.scrollWidth") == 320


def test_missed_silo_is_not_an_all_clear_and_can_be_awaited(page, sign_in, cluster):
    sign_in("e3")
    cluster.signal_node("bank-b", signal.SIGSTOP)
    try:
        ask_question(page, "quokkacanary")
        expect_heading(page, "No matching records among the 2 of 3 members searched")
    finally:
        cluster.signal_node("bank-b", signal.SIGCONT)
    expect(page.get_by_label("Coverage")).to_contain_text("bank-b did not reply in time")
    check_accessibility(page)
    with page.expect_request("**/answers") as request:
        page.get_by_role("button", name="Ask again and wait for all").click()
    assert request.value.post_data_json["wait_for_all"]
    expected_cells = ["bank-a: No match", "bank-b: Matched", "bank-c: No match"]
    expect(page.locator(".coverage li")).to_contain_text(expected_cells)


def test_exhausted_silo_can_be_excluded(page, sign_in, cluster):
    client = Client.from_profile(cluster.get_profile_path("bank-a"))
    with client, expect_error("release_limit_exceeded"):
        for _ in range(21):
            client.ask("quokkacanary", investigator="e4", wait_for_all=True)
    sign_in("e4")
    ask_question(page)
    expect(page.get_by_role("alert")).to_contain_text("Daily limit reached")
    check_accessibility(page)
    page.get_by_role("button", name="Ask again without bank-b").click()
    expect(page.locator(".coverage li")).to_contain_text(["bank-b: Excluded", "bank-c: Matched"])


def test_partial_match_is_not_shown_as_a_match(page, sign_in):
    sign_in("e9")
    ask_question(page, "When did the quokkacanary memo come twice?")
    expect_heading(page, "Only partial matches")
    expect(page.get_by_role("article").first).to_contain_text("Partial match")
    expect(page.get_by_title("bank-b: Partial match")).to_be_visible()
    check_accessibility(page)


def test_local_sign_in_and_paged_history(page, cluster):
    page.goto(cluster.get_console_url())
    page.get_by_label("Investigator name").fill("José")
    page.keyboard.press("Enter")
    assert "token" not in page.url
    entries = page.get_by_role("navigation").get_by_role("link")
    for index in range(11):
        ask_question(page, f"account {ACCOUNT if index == 0 else 5566778800 + index}")
        expect(entries).to_have_count(index + 1)
        expect(page.locator("#answer-heading")).to_be_focused()
    page.reload()
    expect_heading(page, "No matching records")
    expect(entries).to_have_count(10)
    page.get_by_role("button", name="Show older").click()
    expect(entries).to_have_count(11)
    entries.last.click()
    expect_heading(page)
    page.go_back()
    expect_heading(page, "No matching records")
    stored_keys = page.evaluate("Object.keys({...sessionStorage, ...localStorage}).sort()")
    assert stored_keys == ["investigator", "token"]


def test_answer_is_shown_without_attestation_claims_if_verification_fails(page, sign_in):
    sign_in("e5")
    page.route("**/details", lambda route: route.abort())
    ask_question(page)
    expect_heading(page)
    expect(page.get_by_label("Attestation")).to_contain_text("Receipt not verified")
    expect(page.get_by_label("Attestation")).not_to_contain_text("approved")
