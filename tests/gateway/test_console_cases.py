"""A case shows what a fresh question would, and the console loses no casework."""

import re
import secrets
from base64 import b64encode

import pytest
from playwright.sync_api import expect

from fedanswer import Client
from tests.gateway.console import (
    ONE_MATCH,
    ask_question,
    check_accessibility,
    check_narrow_layout,
    click_button,
    expect_heading,
    get_history_entries,
    save_watch,
    select_candidate,
    upload_list,
)
from tests.gateway.provider import create_bearer_header
from tests.gateway.support import (
    ACCOUNT,
    CORPUS,
    PHONE,
    REVIEWED_ACCOUNT,
    import_text,
    open_silo,
    pause_nodes,
    wait_for_all_silos,
)
from tests.support import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(CORPUS, replica_count=1, coordinator_count=1)


def import_notes(admin, account, years, suffix=""):
    admin.import_documents(
        {
            "id": f"{account}-{year}",
            "text": f"In {year} we reviewed account {account}.{suffix}",
            "created_at": f"{year}-01-10T00:00:00Z",
        }
        for year in years
    )


def check_watch(page):
    page.get_by_role("link", name="Watches").click()
    with page.expect_response("**/check"):
        click_button(page, "Check now")


def test_case_counts_as_a_fresh_question_does(page, cluster):
    def expect_record_count(count):
        check_watch(page)
        page.get_by_role("link", name="Case FR-30").click()
        expect(page.get_by_role("row", name=account)).to_contain_text(f"bank-b {count} records")

    account = f"44{secrets.randbelow(10**10):010}"
    with open_silo(cluster) as admin:
        import_notes(admin, account, range(2020, 2025))
        save_watch(page, f"account {account}", "FR-30")
        import_notes(admin, account, range(2020, 2024), " It is closed.")
        expect_record_count(5)
        import_notes(admin, account, range(2010, 2014))
        expect_record_count(9)
        admin.retract_documents([f"{account}-2020"])
        expect_record_count(8)
        facts = page.get_by_label("Case overview").locator("h2 + p")
        expected_facts = facts.inner_text()
        expect_record_count(8)
        expect(facts).to_have_text(expected_facts)  # A check without a change adds no answer.


def test_case_follows_a_deletion_and_a_restoration(page, cluster, tmp_path):
    def expect_holder_count(count):
        page.get_by_role("navigation").get_by_role("link", name="Case FR-37").click()
        expect(page.get_by_label("Case overview")).to_contain_text(re.compile(f"{count} members? "))
        expect(page.get_by_role("row", name=account).get_by_role("listitem")).to_have_count(count)

    account = f"44{secrets.randbelow(10**10):010}"
    (tmp_path / "list.csv").write_text(f"account\n{account}\n")
    with open_silo(cluster) as admin:
        import_notes(admin, account, [2020])
        save_watch(page, f"account {account}", "FR-37")
        check_watch(page)
        admin.delete_documents([f"{account}-2020"])
        page.get_by_role("link", name="Screening").click()
        page.get_by_label("Case reference").fill("FR-37")
        upload_list(page, tmp_path / "list.csv")
        expect(page.get_by_role("button", name="Download results")).to_be_visible()
        expect_holder_count(0)
        import_notes(admin, account, [2020])
        check_watch(page)
        expect_holder_count(1)


def test_watch_tells_an_edited_record_from_a_new_one(page, cluster):
    account = f"44{secrets.randbelow(10**10):010}"
    card = page.get_by_role("article", name="bank-b")
    with open_silo(cluster) as admin:
        import_notes(admin, account, range(2020, 2025))
        save_watch(page, f"account {account}")
        import_notes(admin, account, [2020], " It is closed.")  # The answer did not cite it.
        check_watch(page)
        expect(card.locator(".badge")).to_have_text("Edited records")
        expect(page.get_by_role("link", name="Watches")).to_contain_text("1 updated")
        click_button(page, "Mark as read")
        import_notes(admin, account, [2021], " It is frozen.")
        import_notes(admin, account, [2001])
        check_watch(page)
    expect(card.locator(".citation")).to_contain_text(["In 2001", "In 2021"])
    expect(card.locator(".citation", has_text="was edited")).to_contain_text(["In 2021"])


@pytest.mark.parametrize(
    ("question", "button", "expected_heading"),
    [
        ("Lena Marchetti", PHONE, "2 other members have matching records"),
        (f"account {REVIEWED_ACCOUNT}", "Ask for page 2", f"{ONE_MATCH} on page 2"),
    ],
)
def test_fields_typed_after_an_answer_apply_to_its_follow_up(
    page, question, button, expected_heading
):
    ask_question(page, question)
    expect_heading(page, ONE_MATCH)
    page.get_by_label("Case reference").fill("FR-31")
    page.get_by_label("Purpose").fill("wire recall")
    expect(page.get_by_label("Preview")).to_be_visible()  # It moves the answer's buttons.
    click_button(page.locator("#answer"), button)
    expect_heading(page, expected_heading)
    expect(page.get_by_label("Summary")).to_contain_text(re.compile("wire recall.*FR-31"))


def test_refine_keeps_typed_fields_except_for_an_answer_of_another_case(page):
    page.get_by_label("Case reference").fill("FR-32")
    ask_question(page, "Lena Marchetti")
    expect_heading(page, ONE_MATCH)
    page.get_by_label("Case reference").fill("")
    ask_question(page)
    expect_heading(page)
    page.get_by_label("Case reference").fill("FR-33")
    page.get_by_label("Records from").fill("2026-03-01")
    expect(page.get_by_label("Preview")).to_be_visible()  # It moves the answer's buttons.
    click_button(page, "Refine")
    expect(page.get_by_label("Value")).to_have_value(ACCOUNT)
    expect(page.get_by_label("Case reference")).to_have_value("FR-33")
    expect(page.get_by_label("Records from")).to_have_value("2026-03-01")
    get_history_entries(page).last.click()
    expect_heading(page, ONE_MATCH)
    click_button(page, "Refine")
    expect(page.get_by_label("Case reference")).to_have_value("FR-32")


def test_earlier_answer_is_added_to_a_case(page):
    ask_question(page)
    expect_heading(page)
    page.get_by_label("Case reference").fill("FR-34")
    click_button(page, "Add to case")
    expect(page.get_by_label("Case", exact=True)).to_have_value("FR-34")
    check_accessibility(page)
    click_button(page.get_by_role("dialog"), "Save")
    expect(page.get_by_label("Summary").get_by_role("link", name="FR-34")).to_be_visible()
    ask_question(page, "Lena Marchetti")
    expect_heading(page, ONE_MATCH)
    page.reload()
    page.get_by_role("link", name="Case FR-34").click()
    expect(page.get_by_role("rowheader")).to_contain_text(["Lena Marchetti", ACCOUNT])


@pytest.mark.parametrize(("account", "hit_count"), [(ACCOUNT, 1), ("9200000000", 0)])
def test_case_of_a_screening_has_all_of_its_subjects(page, tmp_path, account, hit_count):
    accounts = [account, *map(str, range(9100000000, 9100000299))]
    (tmp_path / "list.csv").write_text("\n".join(["account", *accounts]))
    page.get_by_role("link", name="Screening").click()
    page.get_by_label("Case reference").fill("FR-35")
    upload_list(page, tmp_path / "list.csv")
    expect(page.get_by_role("button", name="Download results")).to_be_visible()
    page.locator(".screening").get_by_role("link", name="Case FR-35").click()
    expect(page.get_by_label("Case overview")).to_contain_text("300 subjects")
    expect(get_history_entries(page)).to_have_count(hit_count)


def test_screening_counts_subjects_and_is_removed_only_after_confirmation(page, cluster, tmp_path):
    (tmp_path / "list.csv").write_text(f"account\n483920\n483920\n{ACCOUNT}\n")
    with pause_nodes(cluster, "bank-c"):
        upload_list(page, tmp_path / "list.csv")
        totals = page.locator(".totals")
        expect(totals).to_contain_text(re.compile("Subjects2Match1.*Not searched everywhere2"))
    wait_for_all_silos(cluster)
    click_button(page, "Remove")
    check_accessibility(page)
    check_narrow_layout(page)
    page.keyboard.press("Enter")  # The focus is on the button that keeps it.
    expect(page.get_by_role("dialog")).to_have_count(0)
    page.reload()
    click_button(page, "Remove")
    click_button(page, "Remove screening")
    expect(page.locator(".screening")).to_have_count(0)


def test_member_that_a_screening_left_out_is_asked_later(page, client, issuer, investigator):
    content = b64encode(f"account\n{ACCOUNT}\n".encode()).decode()
    body = {"file_name": "list.csv", "content": content, "exclude_silos": ["bank-b"]}
    client.post("/api/v1/screenings", json=body, headers=create_bearer_header(issuer, investigator))
    page.get_by_role("link", name="Screening").click()
    expect(page.get_by_role("main")).to_contain_text("1 subject was not searched at bank-b")
    click_button(page, "Ask bank-b now")
    expect(page.get_by_role("row", name="Match bank-b")).to_be_visible()
    expect(page.locator(".totals")).to_contain_text("Not searched everywhere0")


def test_doubtful_cell_is_sent_only_if_it_is_selected(page, cluster, tmp_path):
    import_text(cluster, "bank-b", "The payee Cash Express received two wires.")
    (tmp_path / "list.csv").write_text("name\nLena Marchetti\nBranch Visit\nCash Express\n")
    page.get_by_role("link", name="Screening").click()
    page.get_by_label("List, as CSV or xlsx").set_input_files(tmp_path / "list.csv")
    expect(page.locator("#selection").get_by_role("checkbox", checked=False)).to_have_count(2)
    expect(page.get_by_role("main")).to_contain_text("would receive 1 subject,")
    select_candidate(page, "Cash Express")
    expect(page.get_by_role("main")).to_contain_text("would receive 2 subjects")
    check_accessibility(page)
    check_narrow_layout(page)
    click_button(page, "Screen the list")
    expect(page.get_by_role("row", name="Cash Express")).to_contain_text("bank-b")
    expect(page.locator(".totals")).to_contain_text(re.compile("Subjects2.*Ignored cell1"))


def test_stale_member_is_no_all_clear_in_any_view(page, cluster, tmp_path):
    account, reason = "9988776655", "An import of recent records is overdue"
    client = Client.from_profile(cluster.get_profile_path("bank-a"))

    def list_stale_silos():
        return client.ask(account, investigator="probe", wait_for_all=True).stale_silos

    with client, open_silo(cluster, "bank-c") as admin:
        admin.import_documents([], source="feed", expected_interval_s=0.001)
        try:
            wait_until(list_stale_silos)  # A silo checks its sources periodically.
            page.get_by_label("Case reference").fill("FR-36")
            ask_question(page, f"account {account}")
            expect_heading(page, "No matching records for the part that was searched")
            expect(page.get_by_label("Summary")).to_contain_text("bank-c may lack recent records")
            expect(page.get_by_title("bank-c: May lack recent records")).to_be_visible()
            check_accessibility(page)
            click_button(page, "Watch")
            click_button(page, "Save watch")
            check_watch(page)
            expect(page.locator(".watch")).to_contain_text("Nothing new in the part that was")
            expect(page.locator(".watch")).to_contain_text(f"at bank-c. {reason}")
            page.get_by_role("link", name="Case FR-36").click()
            expect(page.get_by_role("row", name=account)).to_contain_text("searched at bank-c")
            expect(page.get_by_label("Case overview")).to_contain_text("bank-c may lack recent")
            (tmp_path / "list.csv").write_text(f"account\n{account}\n")
            upload_list(page, tmp_path / "list.csv")
            expect(page.get_by_role("row", name="everywhere bank-c")).to_contain_text(reason)
        finally:
            admin.import_documents([], source="feed", expected_interval_s=0)
            wait_until(lambda: not list_stale_silos())
