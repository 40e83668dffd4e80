"""What the console sends is what it showed, and what it says of an answer is true."""

import json
import re
import secrets
from base64 import b64decode
from datetime import UTC, datetime, time, timedelta

import pytest
from playwright.sync_api import expect

from tests.gateway.console import (
    ONE_MATCH,
    ask_during_pause,
    ask_question,
    click_button,
    expect_heading,
    get_history_entries,
    lose_next_answer,
    request_selection,
    select_candidate,
)
from tests.gateway.provider import create_bearer_header
from tests.gateway.support import (
    ACCOUNT,
    NARRATIVE,
    PHONE,
    REVIEWED_ACCOUNT,
    exhaust_limit,
    import_text,
    pause_nodes,
    wait_for_all_silos,
)

ANSWERS = "**/api/v1/answers"
BUSY = {"error": {"code": "overloaded", "message": "", "silos": []}}


def create_account():
    return f"44{secrets.randbelow(10**10):010}"


def confirm_search(page):
    """Return the query that the console sends."""
    with page.expect_response(ANSWERS) as response:
        click_button(page, "Confirm and ask")
    assert response.value.ok
    page.wait_for_function("() => location.hash.startsWith('#answer=')")
    return page.evaluate(
        "async () => (await import('/console/state.js')).getRequest('answer').value.query"
    )


def open_editor(page, question):
    page.get_by_label("Question").fill(question)
    click_button(page, "Edit search")
    expect(page.get_by_role("button", name="Confirm and ask")).to_be_visible()


def open_answer(page, client, issuer, investigator, /, **body):
    headers = create_bearer_header(issuer, investigator)
    answer = client.post("/api/v1/answers", json=body | {"wait_for_all": True}, headers=headers)
    page.evaluate("(id) => { location.hash = `answer=${id}`; }", answer.json()["id"])


def test_limit_refusal_asks_for_fewer_subjects_and_spares_smaller_questions(page):
    ask_question(page, " or ".join(f"account {create_account()}" for _ in range(8)))
    alert = page.get_by_role("alert")
    expect(alert).to_contain_text("ask for fewer subjects")
    expect(alert).not_to_contain_text("reached")
    error = {"code": "release_limit_exceeded", "message": "", "silos": ["bank-b"]}
    error |= {"can_exclude": True, "resets_at": "9999-01-01T00:00:00Z"}
    page.route(ANSWERS, lambda route: route.fulfill(status=429, json={"error": error}), times=1)
    ask_question(page, f"account {ACCOUNT} or {PHONE}")
    click_button(page, "Ask again without bank-b")
    expect(page.get_by_title("bank-b: Excluded")).to_be_visible()
    ask_question(page)
    expect_heading(page)


@pytest.mark.parametrize("value", ["48392017", "account 4839-2017"])
def test_number_typed_over_a_name_is_searched_as_a_number(page, cluster, value):
    import_text(cluster, "bank-b", "Refunds were redirected to account 48392017.")
    open_editor(page, "Kestrel Motors LLC")
    page.get_by_label("Value").fill("Ann Lee 48392017")
    click_button(page, "Confirm and ask")
    expect(page.get_by_role("alert")).to_contain_text("is no name")
    page.get_by_label("Value").fill("")
    page.keyboard.type("1800 Flowers")
    expect(page.get_by_label("Kind")).to_have_value("organization")
    page.get_by_label("Value").fill(value)
    click_button(page, "Confirm and ask")
    expect_heading(page, ONE_MATCH)


def test_date_of_the_text_does_not_outlast_it(page):
    ask_question(page, f"account {REVIEWED_ACCOUNT} since July 2026")
    expect_heading(page, "No matching records, in records dated from Jul 1, 2026")
    expect(page.get_by_title("bank-b: No match in these dates")).to_be_visible()
    expect(page.get_by_label("Summary")).to_contain_text("records without a date")
    click_button(page, "Refine")
    expect(page.get_by_label("Records from")).to_have_value("2026-07-01")
    ask_question(page, f"account {REVIEWED_ACCOUNT} since January 2026")
    expect_heading(page, ONE_MATCH)


def test_date_of_a_paged_question_does_not_filter_the_next_question(page):
    ask_question(page, f"account {REVIEWED_ACCOUNT} since January 2026")
    click_button(page, "Ask for page 2")
    expect_heading(page, "1 other member has matching records on page 2")
    ask_question(page)
    expect_heading(page)
    expect(page.get_by_label("Summary")).not_to_contain_text("Dated records only")


def test_date_field_replaces_a_later_date_of_the_text(page):
    page.get_by_label("Records from").fill("2026-01-01")
    ask_question(page, f"account {REVIEWED_ACCOUNT} since July 2026")
    expect_heading(page, ONE_MATCH)


def test_year_of_two_digits_is_not_sent(page):
    page.get_by_label("Records until").fill("0026-12-31")
    ask_question(page)
    expect(page.get_by_label("Preview")).to_contain_text("until 0026-12-31")
    expect(page.locator("#until:invalid")).to_be_visible()
    expect(page.locator("#answer")).to_have_count(0)


def test_later_page_does_not_deny_a_held_subject(page, cluster, client, issuer, investigator):
    scheme = "seller demanded a wire to a fake escrow service for a camper van"
    account = create_account()
    for text in (
        f"Account {account} was opened.",
        *(f"The {scheme}, in week {n}." for n in range(5)),
    ):
        import_text(cluster, "bank-c", text)
    query = {"subjects": [{"identifiers": [account]}], "pattern": scheme}
    open_answer(page, client, issuer, investigator, question=query, page=2)
    expect(page.get_by_role("article", name="bank-c")).to_contain_text(
        "on this page hold no subject"
    )


def test_member_that_left_a_subject_out_is_not_said_to_lack_it(
    page, cluster, client, issuer, investigator
):
    scheme = "landlord demanded a deposit by gift card for a lakeside cabin"
    import_text(cluster, "bank-c", f"The {scheme}.")
    subjects = [{"identifiers": [{"kind": "account", "value": "483920174"}]}]
    query = {"subjects": subjects, "pattern": scheme, "searches_masked_values": False}
    open_answer(page, client, issuer, investigator, question=query)
    expect(page.get_by_role("article", name="bank-c")).to_contain_text("did not search all records")


def test_question_after_a_lost_response_is_new_once_the_page_was_left(page, cluster):
    account = create_account()
    lose_next_answer(page)
    ask_question(page, f"account {account}")
    expect(page.get_by_role("alert")).to_contain_text("unreachable")
    import_text(cluster, "bank-b", f"A stolen deposit reached account {account}.")
    page.get_by_role("link", name="Watches").click()
    page.get_by_role("link", name="Ask", exact=True).click()
    click_button(page, "Ask all members")
    expect_heading(page, ONE_MATCH)


def test_member_that_missed_a_page_is_not_searched_on_the_next(page, cluster):
    page.route("**/wait-for-missed", lambda route: route.abort())  # It could add the member.
    with pause_nodes(cluster, "bank-c"):
        ask_question(page, f"account {REVIEWED_ACCOUNT}")
        expect(page.get_by_role("button", name="Ask again and wait for all")).to_be_visible()
    wait_for_all_silos(cluster)
    click_button(page, "Ask for page 2")
    expect_heading(page, f"{ONE_MATCH} on page 2")
    expect(page.get_by_label("Summary")).to_contain_text("bank-c may have matching records")


def test_late_reply_changes_the_shared_answer_and_keeps_an_excerpt(
    page, cluster, client, issuer, investigator
):
    reader, held_routes = create_bearer_header(issuer, f"{investigator}-reader"), []
    client.get("/api/v1/person", headers=reader)
    page.route("**/wait-for-missed", lambda route: held_routes.append(route))
    page.get_by_label("Question").fill(f"account {ACCOUNT}")
    ask_during_pause(page, cluster, "bank-b")
    first_id = page.evaluate("location.hash").removeprefix("#answer=")
    path, headers = f"/api/v1/answers/{first_id}", create_bearer_header(issuer, investigator)
    second = client.post(f"{path}/wait-for-missed", headers=headers).json()
    click_button(page, "Share")
    for citation in second["citations"]:  # As with more holders than an answer has excerpts.
        citation.update(excerpt=None, no_excerpt_reason="excerpt_limit")
    held_routes[0].fulfill(json=second)
    expect(page.locator("article[aria-label=bank-b]")).to_contain_text("No excerpt")
    expect(page.locator("article[aria-label=bank-c] blockquote")).to_contain_text("A wire")
    page.get_by_label("Colleague").select_option(f"{investigator}-reader")
    click_button(page, "Give access")
    expect(page.get_by_role("dialog")).to_contain_text("can read this answer")
    assert client.get(f"/api/v1/answers/{second['id']}", headers=reader).status_code == 200


@pytest.mark.parametrize("case_reference", ["", "FR-0417"])
def test_share_that_precedes_a_late_reply_stays_listed_and_can_be_ended(
    page, cluster, client, issuer, investigator, case_reference
):
    reader, held_routes = create_bearer_header(issuer, f"{investigator}-reader"), []
    client.get("/api/v1/person", headers=reader)
    page.route("**/wait-for-missed", lambda route: held_routes.append(route))
    page.get_by_label("Question").fill(f"account {ACCOUNT}")
    page.get_by_label("Case reference").fill(case_reference)
    ask_during_pause(page, cluster, "bank-b")
    path = "/api/v1/answers/" + page.evaluate("location.hash").removeprefix("#answer=")
    headers = create_bearer_header(issuer, investigator) | {"Prefer": "coverage"}
    second = client.post(f"{path}/wait-for-missed", headers=headers).json()
    click_button(page, "Share")
    page.get_by_label("Colleague").select_option(f"{investigator}-reader")
    click_button(page, "Give access")
    readers = page.get_by_role("dialog").get_by_role("listitem")
    expect(readers).to_contain_text("can read this answer")
    held_routes[0].fulfill(json=second)
    expect(readers).to_contain_text("only the first answer")
    click_button(page, "Give access")
    expect(readers).to_contain_text("can read this answer")
    click_button(page, "Stop sharing")
    expect(readers).to_have_count(0)
    for each in (path, f"/api/v1/answers/{second['id']}"):
        assert client.get(each, headers=reader).status_code == 403


def test_restored_narrative_still_needs_confirmation(page):
    ask_question(page, "Lena Marchetti")
    expect_heading(page, ONE_MATCH)
    request_selection(page)
    select_candidate(page, "Thaddeus Oyelaran")
    click_button(page, "Edit search")
    expect(page.get_by_label("Value")).to_have_value("Thaddeus Oyelaran")
    page.evaluate("history.back()")
    click_button(page.get_by_role("article", name="bank-b"), PHONE)
    expect(page.get_by_role("row", name=PHONE)).to_contain_text("bank-c")
    expect(page.get_by_label("Question")).to_have_value(NARRATIVE)
    expect(page.get_by_role("button", name="Ask all members")).to_have_count(0)


def test_review_of_a_new_question_does_not_say_that_it_was_sent(page):
    page.route(ANSWERS, lambda route: route.fulfill(status=503, json=BUSY))
    ask_question(page)
    expect(page.get_by_role("alert")).to_contain_text("busy")
    open_editor(page, NARRATIVE)
    expect(page.get_by_label("Check the search")).to_contain_text("sent only when you confirm")


def test_refusal_is_shown_after_the_page_was_left(page):
    held_routes = []
    page.route(ANSWERS, lambda route: held_routes.append(route))
    with page.expect_request(ANSWERS):
        ask_question(page)
    page.get_by_role("link", name="Watches").click()
    expect(page.get_by_role("main")).to_contain_text("You have no watches")
    held_routes[0].fulfill(status=503, json=BUSY)
    expect(page.get_by_role("alert")).to_contain_text("busy")


def test_back_leaves_no_other_question_above_an_answer(page):
    ask_question(page, "account 9988776655")
    expect_heading(page, "No matching records")
    ask_question(page)
    expect(get_history_entries(page)).to_have_count(2)
    expect_heading(page)
    page.evaluate("history.back()")
    expect_heading(page, "No matching records")
    expect(page.get_by_label("Question")).to_be_empty()


def test_cleared_pattern_sends_no_negated_word(page):
    open_editor(page, f"account {ACCOUNT}")
    page.get_by_label("Pattern words").fill("wire callback")
    page.get_by_label("words that must not apply").fill("callback")
    page.get_by_label("Pattern words").fill("")
    assert confirm_search(page)["pattern"] == ""


def test_party_that_is_added_by_hand_is_not_listed_as_unsearched(page):
    open_editor(page, NARRATIVE)
    click_button(page, "Add a subject")
    page.keyboard.type("odalys brennerman")
    assert "Brennerman" not in json.dumps(confirm_search(page)["not_searched"])


def test_removed_tax_id_is_not_saved(page):
    open_editor(page, "Lena Marchetti, SSN 219-09-9999")
    page.get_by_role("button", name="Remove subject").last.click()
    assert "219-09-9999" not in json.dumps(confirm_search(page))


def test_card_of_a_narrative_that_is_selected_and_removed_is_not_saved(page, download_file):
    open_editor(page, f"{NARRATIVE} Our customer's card 4539148803436467 was used.")
    click_button(page, "Search it too: Thaddeus Oyelaran")
    click_button(page, re.compile("Search it too: .*6467"))
    expect(page.get_by_label("Value")).to_have_count(2)
    page.get_by_role("button", name="Remove subject").last.click()
    confirm_search(page)
    receipt = download_file("Export with receipt", "receipt-*.json")
    content = receipt.read_bytes()
    receipt.unlink()
    assert b"4539148803436467" not in content + b64decode(json.loads(content)["saved"]["record"])


def test_editor_drops_the_filter_of_a_watch(page, client, issuer, investigator):
    query = {"subjects": [{"identifiers": [REVIEWED_ACCOUNT]}], "imported_since": 86_400}
    open_answer(page, client, issuer, investigator, question=query)
    click_button(page, "Ask for page 2")
    expect_heading(page, f"{ONE_MATCH} on page 2")
    click_button(page, "Edit search")
    assert "imported_since" not in confirm_search(page)


def test_member_is_included_again_when_the_utc_day_changes(page, cluster, investigator):
    exhaust_limit(cluster, investigator, "Odalys Brennerman")
    ask_question(page)
    click_button(page, "Ask again without bank-b")
    expect(page.get_by_title("bank-b: Excluded")).to_be_visible()
    midnight = datetime.combine(datetime.now(UTC) + timedelta(1), time(), UTC)
    for offset_s, expected_count in ((-1, 1), (0, 0)):
        page.clock.set_fixed_time(midnight + timedelta(seconds=offset_s))
        page.get_by_label("Case reference").fill(str(offset_s))
        expect(page.get_by_text("Questions leave out bank-b")).to_have_count(expected_count)


@pytest.mark.parametrize("text", ["SSN 219-09-9998", "card 4539148803436467"])
def test_masked_value_typed_with_its_label_is_found(page, cluster, text):
    import_text(cluster, "bank-b", f"The applicant gave {text} on the form.")
    open_editor(page, "account 9988776655")
    click_button(page, "Add a subject")
    page.keyboard.type(text)
    click_button(page, "Confirm and ask")
    expect_heading(page, ONE_MATCH)


@pytest.mark.parametrize("text", ["SSN 219-09-9997", "card 4111 1111 1111 1111"])
def test_typed_account_with_a_masked_shape_is_found(page, cluster, text):
    import_text(cluster, "bank-b", f"The applicant gave {text} on the form.")
    open_editor(page, "account 9988776655")
    click_button(page, "Add a subject")
    page.get_by_label("Kind").last.select_option("account")
    page.get_by_label("Value", exact=True).last.fill(text.partition(" ")[2])
    click_button(page, "Confirm and ask")
    expect_heading(page, ONE_MATCH)


def test_added_tax_id_that_is_removed_is_not_saved(page):
    open_editor(page, "account 9988776655")
    click_button(page, "Add a subject")
    page.keyboard.type("219-09-9999")
    page.get_by_role("button", name="Remove subject").last.click()
    assert "219-09-9999" not in json.dumps(confirm_search(page))


def test_numbered_company_is_confirmed_unchanged(page, client, issuer, investigator):
    query = {"subjects": [{"name": "10250 Constellation Holdings"}]}
    open_answer(page, client, issuer, investigator, question=query)
    click_button(page, "Refine")
    assert confirm_search(page)["subjects"][0]["name"] == "10250 Constellation Holdings"


def test_back_leaves_no_refined_search_above_the_first_answer(page):
    ask_question(page, "account 9988776655")
    click_button(page, "Refine")
    click_button(page, "Add a subject")
    page.keyboard.type(ACCOUNT)
    click_button(page, "Confirm and ask")
    expect_heading(page)
    page.evaluate("history.back()")
    expect_heading(page, "No matching records")
    expect(page.get_by_label("Preview")).to_have_count(0)
