"""Questions and answers in the console, with real browsers, a cluster and an identity provider."""

import subprocess
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import Error, expect

from fedanswer import Query, parse_question
from fedanswer.common.protocol.answer import NoExcerptReason, Outcome
from fedanswer.common.protocol.grades import Reason
from fedanswer.common.protocol.query import PartKind
from tests.gateway.console import (
    ONE_MATCH,
    TWO_MATCHES,
    ask_during_pause,
    ask_question,
    check_accessibility,
    check_narrow_layout,
    click_button,
    expect_heading,
    get_history_entries,
    request_selection,
    select_candidate,
    sign_in,
)
from tests.gateway.provider import create_bearer_header
from tests.gateway.support import (
    ACCOUNT,
    MARKUP,
    NARRATIVE,
    PHONE,
    REVIEWED_ACCOUNT,
    get_usage,
    import_text,
    open_silo,
    pause_nodes,
)
from tests.support import COMMAND


def test_ask_and_export(page, investigator, cluster, download_file):
    expect(page.get_by_role("banner")).to_contain_text("Dana Ortiz")
    page.get_by_label("Purpose").fill("mule network")
    page.get_by_label("Case reference").fill("FR/7")
    page.get_by_label("Records from").fill("2026-03-01")
    ask_question(page, f"Were funds wired to account {ACCOUNT}?")
    expect_heading(page, ONE_MATCH)
    expect(page.locator("#answer-heading")).to_be_focused()
    expect(page.get_by_role("article").locator("mark, b")).to_have_text(["7731 0045 9921"])
    expected_fields = ["from Mar 1, 2026", f"bank-a/{investigator}", "mule network", "FR/7"]
    expect(page.get_by_label("Summary").locator("dd")).to_contain_text(expected_fields)
    expect(page.get_by_label("Attestation")).to_contain_text("The hardware is simulated")
    assert get_usage(cluster)[f"bank-a/{investigator}"] == 1  # ask_question clicks twice.
    check_accessibility(page)

    receipt = download_file("Export with receipt", "receipt-FR-7-*.json")
    arguments = ["verify", receipt, "--profile", cluster.get_profile_path("bank-a")]
    assert b"Valid receipt" in subprocess.check_output([*COMMAND, *arguments])


def test_preview_shows_the_reading_and_the_editor_corrects_it(page):
    page.get_by_label("Question").fill("Lena Marchetti born 3 May 1951, since March 2026")
    preview = page.get_by_label("Preview")
    expect(preview).to_contain_text("Lena Marchetti, born 1951-05-03")
    expect(preview).to_contain_text("from Mar 1, 2026")
    click_button(page, "Edit search")
    expect(page.get_by_label("Records from")).to_have_value("2026-03-01")
    page.get_by_label("Records from").fill("")
    birth_date = page.get_by_role("group", name="Subject 1").get_by_label("Value").last
    birth_date.fill("17/02/84")
    click_button(page, "Confirm and ask")
    expect(page.get_by_role("alert")).to_contain_text("as year-month-day")
    birth_date.fill("1984-02-17")
    click_button(page, "Add a subject")
    page.keyboard.type(ACCOUNT)
    kind = page.get_by_role("group", name="Subject 2").get_by_label("Kind")
    expect(kind).to_have_value("identifier")
    kind.select_option("Account")
    expected_lines = ["Lena Marchetti; Birth date: 1984-02-17", f"Account: {ACCOUNT}"]
    expect(page.locator("#members-receive li")).to_contain_text(expected_lines)
    click_button(page, "Confirm and ask")
    expect_heading(page)
    expected_subjects = ["Lena Marchetti, born 1984-02-17", f"account {ACCOUNT}"]
    expect(page.get_by_role("rowheader")).to_have_text(expected_subjects)
    page.reload()
    click_button(page, "Refine")
    expect(birth_date).to_have_value("1984-02-17")


@pytest.mark.parametrize(
    "question",
    [
        "Lena Marchetti with Thaddeus Oyelaran since March 2026",
        "Lena Marchetti but not the one born 1951",
        "wire fraud with no callback",
        NARRATIVE,
    ],
    ids=["conjunction", "exclusion", "negation", "narrative"],
)
def test_unedited_draft_equals_its_query(signed_out_page, question):
    query = parse_question(question, select="all")
    result = signed_out_page.evaluate(
        """async (query) => {
          const { createDraft, createQuery } = await import("/console/query.js");
          return JSON.stringify(createQuery(createDraft(query), query.question));
        }""",
        msgspec.to_builtins(query),
    )
    assert msgspec.json.decode(result, type=Query) == replace(query, cues=msgspec.UNSET)


def test_narrative_is_sent_only_with_the_selected_candidates(page, investigator, cluster):
    request_selection(page)
    selection = page.locator("#selection")
    expect(selection.locator("li")).to_contain_text(
        ["1. Odalys Brennerman", "2. Thaddeus Oyelaran"]
    )
    expect(selection.get_by_role("checkbox", checked=True)).to_have_count(0)
    select_candidate(page, "Thaddeus Oyelaran")
    expect(page.locator("#members-receive")).to_contain_text("Thaddeus Oyelaran")
    check_accessibility(page)
    check_narrow_layout(page)
    page.get_by_label("Question").fill(f"Ann Lee called. {NARRATIVE}")  # The numbers change.
    click_button(page, "Ask all members")
    expect(selection.get_by_role("checkbox", checked=False)).to_have_count(3)
    assert f"bank-a/{investigator}" not in get_usage(cluster, "bank-c")
    select_candidate(page, "Thaddeus Oyelaran")
    click_button(page, "Ask all members")
    expect(page.get_by_role("rowheader")).to_have_text(["Thaddeus Oyelaran"])
    expect(page.get_by_label("Summary").locator(".not-searched")).to_contain_text("Brennerman")


def test_editor_starts_from_the_selection(page, investigator, cluster):
    request_selection(page)
    select_candidate(page, "Thaddeus Oyelaran")
    click_button(page, "Edit search")
    expect(page.get_by_label("Value")).to_have_value("Thaddeus Oyelaran")
    received = page.locator("#members-receive")
    expect(received).to_contain_text("Thaddeus Oyelaran")
    expect(received).not_to_contain_text("Brennerman", ignore_case=True)
    check_accessibility(page)
    check_narrow_layout(page)
    assert f"bank-a/{investigator}" not in get_usage(cluster, "bank-c")

    click_button(page, "Remove subject")
    click_button(page, "Search it too: Odalys Brennerman")
    expect(received.locator("li")).to_contain_text(["Odalys Brennerman"])
    expect(received).not_to_contain_text("Oyelaran", ignore_case=True)
    click_button(page, "Confirm and ask")
    expect(page.get_by_role("row", name="Odalys Brennerman")).to_contain_text("bank-b")
    notice = page.get_by_label("Summary").locator(".not-searched")
    expect(notice).to_contain_text("Thaddeus Oyelaran")
    click_button(notice, "Ask for it alone")
    expect(page.get_by_role("row", name="Thaddeus Oyelaran")).to_contain_text("bank-c")


def test_answer_begins_with_each_holder_and_its_grade(page):
    ask_question(page, "Lena Marchetti or account 9988776655")
    expect_heading(page, ONE_MATCH)
    holders = page.get_by_role("row", name="Lena Marchetti").get_by_role("listitem")
    expect(holders.locator(".grade")).to_have_text(["Match", "Possible"])
    expect(holders).to_contain_text(["bank-b 1 record", "bank-c"])
    expect(holders.last).to_contain_text("only part of the name")
    expect(holders.last).to_be_in_viewport()
    expect(page.get_by_role("row", name="9988776655")).to_contain_text("At no searched member")
    expect(page.get_by_title("bank-c: Possible match")).to_be_visible()
    check_accessibility(page)


def test_holder_of_one_part_of_a_conjunction_is_explained(page):
    ask_question(page, "Lena Marchetti with Thaddeus Oyelaran")
    expect_heading(page, "Only possible matches")
    expect(page.get_by_role("table")).to_contain_text("only part of what was asked")


def test_records_have_months_counts_and_further_pages(page):
    ask_question(page, f"account {REVIEWED_ACCOUNT}")
    expect(page.get_by_role("article", name="bank-b")).to_contain_text("5 records")
    expect(page.locator(".month")).to_have_text(["May 2026", "Apr 2026", "Mar 2026"])
    click_button(page, "Ask for page 2")
    expect_heading(page, f"{ONE_MATCH} on page 2")
    expect(page.locator(".month")).to_have_text(["Feb 2026", "Jan 2026"])
    expect(page.get_by_role("button", name="Ask for page")).to_have_count(0)


def test_later_page_counts_only_the_members_on_it(page, cluster, investigator):
    address = f"{investigator}@pages.example"
    for index, silo in enumerate(["bank-c", *["bank-b"] * 4]):
        import_text(cluster, silo, f"Message {index} came from {address}.")
    ask_question(page, address)
    expect_heading(page)
    click_button(page, "Ask for page 2")
    expect_heading(page, f"{ONE_MATCH} on page 2")
    expect(page.get_by_role("button", name="Contact")).to_have_count(1)
    expect(page.get_by_title("bank-c: None on this page")).to_be_visible()


def test_uncited_subject_has_a_reference_that_contact_includes(page, cluster, investigator):
    addresses = [f"{investigator}@host{index}.example" for index in range(4)]
    for address in addresses:
        import_text(cluster, "bank-b", f"A message came from {address}.")
    ask_question(page, " or ".join(addresses))
    reference = page.get_by_role("table").locator("code").inner_text()
    expect(page.get_by_role("article")).to_contain_text(reference)
    check_accessibility(page)
    check_narrow_layout(page)
    click_button(page, "Contact bank-b")
    expect(page.get_by_role("dialog")).to_contain_text(reference)
    with open_silo(cluster) as admin:
        assert all(admin.resolve_references([reference]))


def test_history_and_answer_show_the_corrected_search(page):
    page.get_by_label("Question").fill("account 9988776655")
    click_button(page, "Edit search")
    page.get_by_label("Value").fill(ACCOUNT)
    click_button(page, "Confirm and ask")
    expect(get_history_entries(page).locator(".entry-title")).to_have_text(f"account {ACCOUNT}")
    expect(page.get_by_label("Summary").locator(".not-searched")).to_contain_text("9988776655")


def test_holders_precede_what_was_not_searched(page, client, issuer, investigator):
    query = {
        "subjects": [
            {"identifiers": [{"kind": "account", "value": v}]} for v in ("483920174", ACCOUNT)
        ],
        "not_searched": [{"text": f"Party {n}", "reason": "It has no role."} for n in range(14)],
        "searches_masked_values": False,
    }
    body, headers = (
        {"question": query, "wait_for_all": True},
        create_bearer_header(issuer, investigator),
    )
    answer = client.post("/api/v1/answers", json=body, headers=headers).json()
    page.evaluate("(id) => { location.hash = `answer=${id}`; }", answer["id"])
    expect(page.get_by_role("row", name=ACCOUNT)).to_be_in_viewport()
    expect(page.get_by_role("row", name="483920174")).to_contain_text(
        "Not fully searched at bank-a"
    )
    expect(page.get_by_title("bank-a: Partly searched")).to_be_visible()
    notices = page.get_by_label("Summary").locator(".not-searched")
    expect(notices.get_by_role("listitem")).to_have_count(3)
    check_accessibility(page)
    click_button(notices, "Show all 15")
    expect(notices.get_by_role("listitem").last).to_contain_text("masked for their shape")
    expect(notices).to_be_focused()


def test_preview_shows_every_field_that_members_receive(page):
    def add_fields(route):
        received = preview["members_receive"] | {"cues": ["dispenser"], "imported_since": 86_400}
        route.fulfill(json=preview | {"members_receive": received | {"page": 7}})

    with page.expect_request("**/preview"):
        page.get_by_label("Question").fill("account 483920174 in a scam since March 2026")
    preview = page.evaluate(
        """async () => {
          const [{ fetchPreview }, { state }] = await Promise.all(
            ["actions/form", "state"].map((name) => import(`/console/${name}.js`)));
          return fetchPreview(state.form);
        }"""
    )
    page.route("**/preview", add_fields)
    click_button(page, "Edit search")
    expected_texts = {
        "asker": "bank-a/person-",
        "purpose": "fraud investigation",
        "subjects": "Account: 483920174",
        "terms": "scam",
        "is_ranking_only": "Words for ranking",
        "since": "from Mar 1, 2026",
        "until": "Dates",
        "page": "Page7",
        "cues": "dispenser",
        "searches_masked_values": "Compared with 483920174",
        "imported_since": "Jan 2, 1970",
    }
    assert expected_texts.keys() == preview["members_receive"].keys()
    for text in expected_texts.values():
        expect(page.locator("#members-receive")).to_contain_text(text)
    page.unroute("**/preview")
    page.get_by_label("Also compare numbers").uncheck()
    expect(page.locator("#members-receive")).to_contain_text("Not compared")


def test_absent_excerpt_has_a_reason_and_its_reference_can_be_copied(page, cluster, investigator):
    for silo in ("bank-b", "bank-c"):
        import_text(cluster, silo, f"A bulletin listed {investigator}@mail.example.")
    ask_question(page, f"{investigator}@mail.example")
    citation = page.locator(".citation").last
    expect(citation).to_contain_text("No excerpt. The text is the same as in [1].")
    click_button(citation, "Copy reference 2")
    expect(page.get_by_text("Copied")).to_be_visible()
    page.get_by_label("Case reference").press("Control+v")
    expect(page.get_by_label("Case reference")).to_have_value(citation.locator("code").inner_text())


def test_digit_groups_keep_their_order_in_right_to_left_text(page):
    ask_question(page, "account 662011873345")
    expect(page.locator("mark")).to_have_text("6620 1187 3345")
    offsets = page.evaluate(  # A late reply can replace the element between two calls.
        """() => {
          const mark = document.querySelector("mark");
          const walker = document.createTreeWalker(mark, NodeFilter.SHOW_TEXT);
          while (!walker.nextNode().length);
          return [0, 5, 10].map((index) => {
            const range = new Range();
            range.setStart(walker.currentNode, index);
            range.setEnd(walker.currentNode, index + 1);
            return range.getBoundingClientRect().x;
          });
        }"""
    )
    assert offsets[0] < offsets[1] < offsets[2]


def test_identifier_in_an_excerpt_is_asked_in_the_same_case(page):
    page.get_by_label("Case reference").fill("FR-9")
    ask_question(page, "Lena Marchetti")
    click_button(page.get_by_role("article", name="bank-b"), PHONE)
    expect(page.get_by_role("row", name=PHONE)).to_contain_text("bank-c")
    expect(page.get_by_label("Question")).to_have_value(f"phone {PHONE}")
    expect(page.get_by_label("Summary").get_by_role("link", name="FR-9")).to_be_visible()


def test_printed_answer_has_the_whole_question_and_no_error(page):
    request_selection(page, NARRATIVE.replace(". ", ".\n\n\n\n"))
    click_button(page, "Search only the pattern")
    click_button(page, "Ask all members")
    page.route("**/receipt", lambda route: route.abort())
    click_button(page, "Export with receipt")
    expect(page.get_by_role("alert")).to_be_visible()
    is_clipped = "(element) => element.scrollHeight > element.clientHeight"
    assert page.locator(".question").evaluate(is_clipped)
    # Firefox cannot emulate a media type, so the style sheet's two types are exchanged.
    page.evaluate(
        """() => {
          dispatchEvent(new Event("beforeprint"));
          const types = { print: "screen", screen: "print" };
          for (const { media } of document.styleSheets[0].cssRules) {
            if (media) media.mediaText = media.mediaText.replace(/print|screen/, (t) => types[t]);
          }
        }"""
    )
    assert not page.locator(".question").evaluate(is_clipped)
    expect(page.get_by_role("alert")).to_have_count(0)
    expect(page.locator(".saved-text")).to_be_visible()


def test_markup_stays_text_and_the_page_fits_a_narrow_screen(signed_out_page, investigator):
    page = signed_out_page
    sign_in(page, investigator, name=MARKUP)
    page.get_by_label("Purpose").fill(MARKUP)
    page.get_by_label("Case reference").fill(MARKUP + "x" * 200)
    ask_question(page, f"account {ACCOUNT} {MARKUP}")
    expect(page.get_by_role("article", name="bank-c")).to_contain_text(MARKUP)
    expect(page.locator(".question")).to_contain_text(MARKUP)
    expect(page.locator("img[onerror]")).to_have_count(0)
    # Firefox also reports the violation as a script error, which `page` does not allow.
    with page.context.browser.new_page() as other_page:
        other_page.goto(page.url)
        with pytest.raises(Error, match=r"TrustedHTML|Sink type mismatch"):
            other_page.evaluate("document.body.innerHTML = 'text'")
    check_narrow_layout(page)


def test_missed_silo_is_not_an_all_clear_and_can_be_asked_again(page, cluster):
    # The button also shows before the wait for late replies starts. The pause must outlast it.
    with pause_nodes(cluster, "bank-b"), page.expect_response("**/wait-for-missed"):
        ask_question(page, f"account {REVIEWED_ACCOUNT}")
        expect_heading(page, "No matching records among the 2 of 3 members searched")
        expect(page.get_by_role("button", name="Ask again and wait for all")).to_be_visible()
    expect(page.get_by_label("Summary")).to_contain_text("bank-b may have matching records")
    expect(page.get_by_label("Coverage")).to_contain_text("bank-b did not reply in time")
    check_accessibility(page)
    click_button(page, "Ask again and wait for all")
    expected_cells = ["bank-a: No match", "bank-b: Matched", "bank-c: No match"]
    expect(page.locator(".coverage li")).to_contain_text(expected_cells)


def test_late_reply_completes_the_answer_without_a_second_charge(page, cluster, investigator):
    held_routes = []
    page.route("**/wait-for-missed", lambda route: held_routes.append(route))
    page.get_by_label("Question").fill(f"account {ACCOUNT}")
    ask_during_pause(page, cluster, "bank-b")
    expect_heading(page, ONE_MATCH)
    expect(page.get_by_label("Summary")).to_contain_text("Waiting for late replies")
    held_routes[0].continue_()
    expect_heading(page)
    expect(get_history_entries(page)).to_contain_text([TWO_MATCHES])
    expect(get_history_entries(page)).to_have_count(1)
    assert get_usage(cluster)[f"bank-a/{investigator}"] == 1
    page.get_by_role("link", name="the first answer").click()
    expect_heading(page, ONE_MATCH)


def test_answer_is_shown_without_attestation_claims_if_verification_fails(page):
    page.route("**/details", lambda route: route.abort())
    ask_question(page)
    expect_heading(page)
    expect(page.get_by_role("article", name="bank-b")).to_contain_text("quokkacanary")
    expect(page.get_by_label("Attestation")).to_contain_text("Receipt not verified")
    expect(page.get_by_label("Attestation")).not_to_contain_text("approved")


def test_every_code_of_an_answer_has_words(signed_out_page):
    keys = signed_out_page.evaluate(
        """async () => Object.entries(await import("/console/messages.js"))
          .map(([name, table]) => [name, Object.keys(table)])"""
    )
    # An answer lists no silo under these: they are a success and two refusals.
    unlisted = {Outcome.CONTRIBUTED, Outcome.LIMIT_EXCEEDED, Outcome.LOOKUP_LIMIT_EXCEEDED}
    expected = {
        "OUTCOMES": {outcome.name.lower() for outcome in set(Outcome) - unlisted},
        "REASONS": {reason.name.lower() for reason in Reason},
        "PART_KINDS": set(get_args(PartKind)),
        "NO_EXCERPT_REASONS": {*get_args(NoExcerptReason), "unrecorded"},
    }
    assert {name: set(codes) for name, codes in keys if name in expected} == expected
