"""History, cases, shares, watches and screenings in the console."""

import csv
import re
import secrets
from urllib.parse import unquote

import openpyxl
from playwright.sync_api import expect

from tests.gateway.console import (
    ONE_MATCH,
    ask_question,
    check_accessibility,
    check_narrow_layout,
    click_button,
    expect_heading,
    get_history_entries,
    save_watch,
    sign_in,
    upload_list,
)
from tests.gateway.provider import create_bearer_header
from tests.gateway.support import (
    ACCOUNT,
    exhaust_limit,
    get_usage,
    import_text,
    open_silo,
    pause_nodes,
    wait_for_all_silos,
)


def save_answers(client, headers, questions, case_reference=""):
    for question in questions:
        body = {"question": question, "case_reference": case_reference, "wait_for_all": True}
        client.post("/api/v1/answers", json=body, headers=headers).raise_for_status()


def test_history_is_paged_searched_and_grouped_by_case(page, client, issuer, investigator):
    headers = create_bearer_header(issuer, investigator)
    save_answers(client, headers, [ACCOUNT], "FR-1")
    save_answers(client, headers, map(str, range(8800112200, 8800112220)))
    save_answers(client, headers, ["Lena Marchetti"], "FR-1")
    page.reload()
    entries = get_history_entries(page)
    expect(entries).to_have_count(20)
    click_button(page, "Show older")
    case_entries = page.get_by_role("group", name="FR-1").get_by_role("listitem")
    expect(case_entries).to_contain_text(["Lena Marchetti", ACCOUNT])
    expect(entries.filter(has_text="8800112200")).to_be_focused()
    entries.first.click()
    expect_heading(page, ONE_MATCH)
    page.get_by_label("Search history").fill("773100459921")
    expect(entries).to_have_count(1)
    entries.click()
    expect_heading(page)
    page.evaluate("history.back()")
    expect_heading(page, ONE_MATCH)


def test_case_is_drawn_shared_and_followed_up(page, client, issuer, investigator):
    colleague = f"{investigator}-colleague"
    client.get("/api/v1/person", headers=create_bearer_header(issuer, colleague, name="Sam Okoro"))
    save_answers(
        client, create_bearer_header(issuer, investigator), [ACCOUNT, "Lena Marchetti"], "FR-2"
    )
    page.reload()
    page.get_by_role("link", name="Case FR-2").click()
    expect(page.locator(".graph path")).to_have_count(4)
    assert set(page.locator(".graph path").all_text_contents()) == {
        "bank-b holds Lena Marchetti",
        "bank-c may hold Lena Marchetti",
        f"bank-b holds {ACCOUNT}",
        f"bank-c holds {ACCOUNT}",
    }
    check_accessibility(page)
    check_narrow_layout(page)
    click_button(page, "Share case")
    page.get_by_label("Colleague").select_option(label=f"Sam Okoro ({colleague})")
    click_button(page, "Give access")
    expect(page.get_by_role("dialog")).to_contain_text("Sam Okoro can read this case")
    check_accessibility(page)
    click_button(page, "Close")
    click_button(page, "Sign out")

    sign_in(page, colleague, name="Sam Okoro")
    expect(page.get_by_role("group", name="FR-2")).to_contain_text("shared by Dana Ortiz")
    get_history_entries(page).last.click()
    reference = page.get_by_role("article", name="bank-b").locator("code").inner_text()
    expect(page.get_by_role("button", name="Share")).to_have_count(0)
    click_button(page, "Contact bank-b")
    link = unquote(page.get_by_role("link", name="Open in e-mail").get_attribute("href"))
    assert link.startswith("mailto:fraud-desk@bank-b.example?")
    assert reference in link
    assert ACCOUNT not in link


def test_case_joins_spellings_and_states_the_searched_dates(page, client, issuer, investigator):
    questions = [f"account {ACCOUNT}", "773100459921", "acct 7731 0045 9921"]
    questions += ["+1 415 555 0134", "phone (415) 555-0134", "account 5501288170 since July 2026"]
    save_answers(client, create_bearer_header(issuer, investigator), questions, "FR-3")
    page.reload()
    page.get_by_role("link", name="Case FR-3").click()
    expect(page.get_by_role("rowheader")).to_have_count(3)
    expected_text = "At no searched member · Only records dated from Jul 1, 2026"
    expect(page.get_by_role("row", name="5501288170")).to_contain_text(expected_text)


def test_case_lists_no_replaced_subject_that_it_searched(page, client, issuer, investigator):
    notices = [{"text": text, "reason": "The asker replaced it."} for text in (ACCOUNT, "Bo Ray")]
    query = {"subjects": [{"name": "Lena Marchetti"}], "not_searched": notices}
    headers = create_bearer_header(issuer, investigator)
    save_answers(client, headers, [ACCOUNT], "FR-8")
    body = {"question": query, "case_reference": "FR-8"}
    client.post("/api/v1/answers", json=body, headers=headers).raise_for_status()
    page.reload()
    page.get_by_role("link", name="Case FR-8").click()
    expect(page.locator(".not-searched")).to_contain_text("Bo Ray")
    expect(page.locator(".not-searched")).not_to_contain_text(ACCOUNT)


def test_stop_sharing_a_case_ends_the_shares_of_its_answers(page, client, issuer, investigator):
    headers = create_bearer_header(issuer, investigator)
    readers = {name: create_bearer_header(issuer, f"{investigator}-{name}") for name in "ab"}
    save_answers(client, headers, [ACCOUNT, "Lena Marchetti"], "FR-4")
    path = f"/api/v1/answers/{client.get('/api/v1/answers', headers=headers).json()[1]['id']}"
    for name, scope in (("a", "answer"), ("a", "case"), ("b", "answer")):
        client.get("/api/v1/person", headers=readers[name])
        body = {"reader": f"{investigator}-{name}", "scope": scope}
        client.post(f"{path}/shares", json=body, headers=headers).raise_for_status()
    page.reload()
    page.get_by_role("link", name="Case FR-4").click()
    click_button(page, "Share case")
    items = page.get_by_role("dialog").get_by_role("listitem")
    expect(items).to_contain_text(["can read this case", "can read 1 answer of this case"])
    click_button(items.first, "Stop sharing")
    expect(items).to_have_count(1)
    expect(page.get_by_label("Colleague")).to_be_focused()
    assert [client.get(path, headers=each).status_code for each in readers.values()] == [403, 200]


def test_watch_shows_only_new_members_and_records(page, cluster):
    account = f"44{secrets.randbelow(10**10):010}"
    import_text(cluster, "bank-b", f"Account {account} was opened.")
    ask_question(page, f"account {account}")
    click_button(page, "Watch")
    click_button(page, "Save watch")
    page.get_by_role("link", name="Watches").click()
    expect(page.get_by_role("main")).to_contain_text("Not checked yet")
    expect(page.get_by_role("main")).not_to_contain_text(re.compile("Nothing new|Last checked"))
    import_text(cluster, "bank-b", f"Account {account} was frozen.")
    import_text(cluster, "bank-c", f"A wire went to account {account}.")
    click_button(page, "Check now")
    expect(page.get_by_role("article", name="bank-c")).to_contain_text("New member")
    expect(page.get_by_role("button", name="Check now")).to_be_focused()
    excerpts = page.get_by_role("article", name="bank-b").locator("blockquote")
    expect(excerpts).to_have_text([f"Account {account} was frozen."])
    expect(page.get_by_role("link", name="Watches")).to_contain_text("1 new")
    check_accessibility(page)
    check_narrow_layout(page)
    click_button(page, "Mark as read")
    expect(page.get_by_role("main")).to_contain_text("Nothing new")
    for index in range(5):
        import_text(cluster, "bank-c", f"Wire {index} went to account {account}.")
    click_button(page, "Check now")
    expect(page.get_by_role("main")).to_contain_text("bank-c has more new or edited records")
    click_button(page, "Remove")
    click_button(page, "Remove watch")
    expect(page.get_by_role("main")).to_contain_text("You have no watches")


def test_screening_stops_resumes_and_is_downloaded(page, cluster, tmp_path, download_file):
    workbook = openpyxl.Workbook()
    for row in (
        ["Name", "DOB", "Account"],
        ["Lena Marchetti", "1984-02-17"],
        ["", "", ACCOUNT],
        ["Ann Lee", "soon"],
    ):
        workbook.active.append(row)
    workbook.save(tmp_path / "suspects.xlsx")
    with pause_nodes(cluster, "bank-b", "bank-c"):
        upload_list(page, tmp_path / "suspects.xlsx")
        expect(page.get_by_role("main")).to_contain_text("0 of 3 subjects")
        expect(page.get_by_role("alert")).to_contain_text("Too few members")
    wait_for_all_silos(cluster)
    click_button(page, "Resume")
    expect(page.get_by_role("row", name="Ignored cell")).to_contain_text("soon")
    check_accessibility(page)
    check_narrow_layout(page)
    table = download_file("Download results", "suspects-hits.csv")
    rows = csv.DictReader(table.read_text("utf-8-sig").splitlines())
    hits = [(row["subject"], row["silo"]) for row in rows if row["status"] == "match"]
    assert hits == [("Lena Marchetti", "bank-b"), (ACCOUNT, "bank-b"), (ACCOUNT, "bank-c")]


def test_list_is_shown_before_it_is_sent_and_its_hits_join_the_case(
    page, cluster, investigator, tmp_path
):
    header = "Customer Number,First Name,Last Name,DOB,Account"
    (tmp_path / "list.csv").write_text(f"{header}\n7,Lena,Marchetti,03/04/1984,483920174\n")
    page.get_by_role("link", name="Screening").click()
    page.get_by_label("List, as CSV or xlsx").set_input_files(tmp_path / "list.csv")
    expect(page.get_by_role("row", name="Customer Number")).to_contain_text("Not searched or sent")
    expect(page.get_by_label("Unread cells")).to_contain_text("choose how dates are read")
    expect(page.get_by_label("Also compare 1 number with masked values")).not_to_be_checked()
    check_accessibility(page)
    check_narrow_layout(page)
    assert f"bank-a/{investigator}" not in get_usage(cluster)
    page.get_by_label("Case reference").fill("FR-6")
    with pause_nodes(cluster, "bank-b"):
        click_button(page, "Screen the list")
        expect(page.get_by_role("main")).to_contain_text("bank-b did not reply for 2 subjects")
    wait_for_all_silos(cluster)
    click_button(page, "Repeat the missed subjects")
    expect(
        page.get_by_role("row", name=re.compile("Lena Marchetti (Possible m|M)atch bank-b"))
    ).to_be_visible()
    page.get_by_role("navigation", name="History").get_by_role("link", name="Case FR-6").click()
    overview = page.get_by_role("region", name="Case overview")
    expect(overview.get_by_role("row", name="Lena Marchetti")).to_contain_text("bank-b 1 record")


def test_unreadable_list_is_explained_at_its_field(page, tmp_path):
    (tmp_path / "list.csv").write_text("colour,size\nred,4\n")
    upload_list(page, tmp_path / "list.csv")
    expect(page.locator("#content-error")).to_contain_text("needs a header")


def test_case_adds_arrivals_and_marks_a_former_holder(page, cluster, client, issuer, investigator):
    account = f"44{secrets.randbelow(10**10):010}"
    for index in range(5):
        import_text(cluster, "bank-b", f"Wire {index} went to account {account}.")
    with open_silo(cluster, "bank-c") as admin:
        admin.import_documents([{"id": account, "text": f"Account {account} was opened."}])
        save_watch(page, f"account {account}", "FR-8")
        import_text(cluster, "bank-b", f"Account {account} was frozen.")
        click_button(page, "Check now")
        expect(page.get_by_role("article", name="bank-b")).to_contain_text("frozen")
        page.get_by_role("link", name="Case FR-8").click()
        row = page.get_by_role("row", name=account)
        expect(row.get_by_role("listitem").filter(has_text="bank-b")).to_contain_text("6 records")
        admin.retract_documents([account])
    save_answers(client, create_bearer_header(issuer, investigator), [account], "FR-8")
    page.reload()
    expect(row).to_contain_text(re.compile("bank-c matched on .*, and not in a later search"))
    expect(row.get_by_role("listitem")).to_have_count(1)


def test_watch_and_case_show_that_a_pin_is_never_found(page):
    save_watch(page, "account 483920", "FR-9")
    click_button(page, "Check now")
    expect(page.locator(".watch")).to_contain_text("as a PIN or one-time code")
    expect(page.locator(".watch")).to_contain_text("Nothing new in the part that was searched")
    page.get_by_role("link", name="Case FR-9").click()
    expect(page.get_by_role("row", name="483920")).to_contain_text("as a PIN or one-time code")


def test_user_name_has_its_notice_in_each_view_and_no_other_subject_has(page, tmp_path):
    reason = "may give that word as a password"
    page.get_by_label("Case reference").fill("FR-20")
    ask_question(page, f"Who has seen mule77 or account {ACCOUNT}?")
    expect(page.get_by_role("row", name="mule77")).to_contain_text(reason)
    expect(page.get_by_label("Totals")).to_contain_text("No match: 0")
    click_button(page, "Watch")
    click_button(page, "Save watch")
    page.get_by_role("link", name="Watches").click()
    with page.expect_response("**/check"):
        click_button(page, "Check now")
    expect(page.locator(".watch .not-searched li")).to_have_text([re.compile(f"mule77.*{reason}")])
    expect(page.locator(".watch")).to_contain_text("Nothing new in the part that was searched")
    expect(page.locator(".watch")).not_to_contain_text("incomplete")
    page.get_by_role("link", name="Case FR-20").click()
    expect(page.get_by_role("row", name="mule77")).to_contain_text(reason)
    expect(page.get_by_role("row", name=ACCOUNT).locator("p.muted")).to_have_text("")
    (tmp_path / "list.csv").write_text(f"identifier,account\nmule77,{ACCOUNT}\n,9988776655\n")
    page.get_by_role("link", name="Screening").click()
    page.get_by_label("List, as CSV or xlsx").set_input_files(tmp_path / "list.csv")
    page.get_by_label("Also compare 1 number with masked values").check()  # Records mask it.
    click_button(page, "Screen the list")
    rows = page.get_by_role("table", name="Results").locator("tbody tr")
    expect(rows).to_contain_text([ACCOUNT, ACCOUNT, reason])
    expect(rows).to_have_count(3)
    expect(page.get_by_role("button", name="Repeat the missed subjects")).to_have_count(0)


def test_watch_and_case_list_a_name_that_was_not_sent(page, client, issuer, investigator):
    headers = create_bearer_header(issuer, investigator)
    subject = {"name": "Cody Banks"}
    query = {
        "subjects": [{"identifiers": [{"kind": "account", "value": "9988776655"}]}],
        "not_searched": [{"text": "Cody Banks", "reason": "It has no role.", "subject": subject}],
    }
    save_answers(client, headers, [query], "FR-21")
    page.reload()
    get_history_entries(page).first.click()
    click_button(page, "Watch")
    click_button(page, "Save watch")
    page.get_by_role("link", name="Watches").click()
    with page.expect_response("**/check") as response:
        click_button(page, "Check now")
    notices = response.value.json().get("not_searched", [])
    assert [notice["text"] for notice in notices] == ["Cody Banks"]
    expect(page.locator(".watch .not-searched")).to_contain_text("Cody Banks")
    expect(page.locator(".watch")).to_contain_text("Nothing new in the part that was searched")
    page.get_by_role("link", name="Case FR-21").click()
    overview = page.get_by_label("Case overview")
    expect(overview.locator(".not-searched li")).to_contain_text(["Cody Banks"])
    save_answers(client, headers, [{"subjects": [subject]}], "FR-21")
    page.reload()
    expect(overview.get_by_role("rowheader", name="Cody Banks")).to_be_visible()
    expect(overview.locator(".not-searched")).to_have_count(0)


def test_failed_check_is_no_all_clear(page, cluster):
    save_watch(page, "account 9988776655")
    with pause_nodes(cluster, "bank-b", "bank-c"):
        click_button(page, "Check now")
        expect(page.locator(".watch")).to_contain_text("The last check failed")
    wait_for_all_silos(cluster)
    expect(page.locator(".watch")).not_to_contain_text("Nothing new")


def test_watch_says_which_member_it_never_asks(page, client, issuer, investigator):
    body = {"question": ACCOUNT, "exclude_silos": ["bank-c"], "wait_for_all": True}
    client.post("/api/v1/answers", json=body, headers=create_bearer_header(issuer, investigator))
    page.reload()
    get_history_entries(page).click()
    click_button(page, "Watch")
    page.get_by_label("Also ask bank-c").uncheck()
    click_button(page, "Save watch")
    page.get_by_role("link", name="Watches").click()
    expect(page.locator(".watch")).to_contain_text("This watch never asks bank-c")
    click_button(page, "Ask all members")
    expect(page.locator(".watch")).to_contain_text("A later check reports")
    click_button(page, "Check now")
    expect(page.get_by_role("article", name="bank-c")).to_contain_text("New member")


def test_stop_sharing_from_an_answer_ends_the_whole_case(page, client, issuer, investigator):
    headers, reader = (create_bearer_header(issuer, investigator + each) for each in ("", "-r"))
    client.get("/api/v1/person", headers=reader)
    save_answers(client, headers, [ACCOUNT, "Lena Marchetti"], "FR-10")
    path = f"/api/v1/answers/{client.get('/api/v1/answers', headers=headers).json()[1]['id']}"
    for scope in ("answer", "case"):
        body = {"reader": f"{investigator}-r", "scope": scope}
        client.post(f"{path}/shares", json=body, headers=headers).raise_for_status()
    page.reload()
    get_history_entries(page).first.click()
    click_button(page, "Share")
    click_button(page, "Stop sharing")
    expect(page.get_by_role("dialog").get_by_role("listitem")).to_have_count(0)
    assert client.get(path, headers=reader).status_code == 403


def test_screening_at_a_limit_shows_its_hits_and_resumes_without_the_member(
    page, cluster, tmp_path, download_file
):
    accounts = [f"44{secrets.randbelow(10**10):010}" for _ in range(20)]
    for account in accounts:
        import_text(cluster, "bank-b", f"Account {account} was opened.")
    (tmp_path / "long.csv").write_text("\n".join(["account", *accounts, ACCOUNT]))
    upload_list(page, tmp_path / "long.csv")
    expect(page.get_by_role("alert")).to_contain_text("Too little of today's limit")
    expect(page.get_by_role("row", name=accounts[0])).to_contain_text("Match")
    partial_file = download_file("Download results", "long-hits.csv")
    rows = list(csv.DictReader(partial_file.read_text("utf-8-sig").splitlines()))
    partial_file.unlink()
    hits = [row["subject"] for row in rows if (row["silo"], row["status"]) == ("bank-b", "match")]
    unsearched = [row["subject"] for row in rows if row["status"] == "not_searched"]
    # The questions are concurrent, so the limit need not refuse the last one.
    assert sorted(hits + unsearched) == sorted([*accounts, ACCOUNT])
    assert 0 < len(hits) <= 20
    click_button(page, "Resume without bank-b")
    expect(page.get_by_role("alert")).to_have_count(0)
    expect(page.get_by_role("progressbar")).to_have_count(0)
    expect(page.get_by_role("row", name=f"{ACCOUNT} Match bank-c")).to_be_visible()
    table = download_file("Download results", "long-hits.csv").read_text("utf-8-sig")
    rows = [row for row in csv.DictReader(table.splitlines()) if row["status"] == "not_searched"]
    assert sorted((row["subject"], row["not_searched"]) for row in rows) == [
        (subject, "bank-b") for subject in sorted(unsearched)
    ]
    click_button(page, "Ask bank-b now")
    expect(page.get_by_role("alert")).to_contain_text("Too little of today's limit")


def test_missed_subjects_are_counted_once(page, cluster, tmp_path):
    (tmp_path / "list.csv").write_text(f"account\n{ACCOUNT}\n{ACCOUNT}\n")
    with pause_nodes(cluster, "bank-b"):
        upload_list(page, tmp_path / "list.csv")
        expect(page.get_by_role("main")).to_contain_text("bank-b did not reply for 1 subject.")
        with pause_nodes(cluster, "bank-c"):
            click_button(page, "Repeat the missed subjects")
            expect(page.get_by_role("alert")).to_contain_text("Too few members")
    wait_for_all_silos(cluster)
    expect(page.get_by_role("row", name="Match bank-c")).to_have_count(2)
    expect(page.get_by_role("button", name="Download results")).to_be_visible()


def test_repeat_that_reaches_a_limit_keeps_the_hits(page, cluster, tmp_path, investigator):
    (tmp_path / "list.csv").write_text(f"account\n{ACCOUNT}\n")
    with pause_nodes(cluster, "bank-c"):
        upload_list(page, tmp_path / "list.csv")
        expect(page.get_by_role("row", name="Match bank-b")).to_be_visible()
    wait_for_all_silos(cluster)
    exhaust_limit(cluster, investigator, "Odalys Brennerman")
    click_button(page, "Repeat the missed subjects")
    expect(page.get_by_role("alert")).to_contain_text("limit")
    expect(page.get_by_role("row", name="Match bank-b")).to_be_visible()
    expect(page.get_by_role("button", name="Download results")).to_be_visible()


def test_reader_of_one_answer_is_told_that_the_case_is_partial(page, client, issuer, investigator):
    owner = create_bearer_header(issuer, f"{investigator}-owner")
    save_answers(client, owner, [ACCOUNT, "Lena Marchetti"], "FR-11")
    path = f"/api/v1/answers/{client.get('/api/v1/answers', headers=owner).json()[0]['id']}"
    client.post(f"{path}/shares", json={"reader": investigator}, headers=owner).raise_for_status()
    page.reload()
    page.get_by_role("link", name="Case FR-11").click()
    expect(page.get_by_label("Case overview")).to_contain_text("1 answer")
    expect(page.get_by_label("Case overview")).to_contain_text("only the answers that are shared")
