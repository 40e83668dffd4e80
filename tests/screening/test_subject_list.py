from datetime import date
from pathlib import Path

import openpyxl
import pytest

from fedanswer import Part, Subject
from fedanswer.importers.lists import ListFile
from fedanswer.member.screening.results import Notice
from fedanswer.member.screening.subject_list import MAX_ROWS, create_subject_list, read_subject_list
from tests.support import expect_error

NAME = "Lena Marchetti"
PERSON = Subject(name=NAME, name_kind="person", birth_date=date(1954, 2, 17))
ACCOUNT = Subject(identifiers=[Part("account", "0055012")])


def read_content(content, date_order=None):
    return read_subject_list(ListFile(Path("list.csv"), content.encode(), MAX_ROWS), date_order)


def list_values(subject_list):
    subjects = subject_list.index_subjects().values()
    return [" + ".join(part.value for part in subject.list_parts()) for subject in subjects]


def list_notices(subject_list):
    items = subject_list.items
    return [(row, content.status) for row, content, _ in items if isinstance(content, Notice)]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("name,birth_date\nLena Marchetti,1954-02-17\n", [PERSON]),
        ("Watch list\nLast Name;First Name;DOB;Note\r\nMarchetti;Lena;17-Feb-54;x\r\n", [PERSON]),
        (
            "\ufeffName\tDate of Birth\tAcct No.\nLena Marchetti\t2/17/1954\t0055012\n",
            [PERSON, ACCOUNT],
        ),
        ("Customer Number,First Name,Last Name,DOB\n100234,Lena,Marchetti,1954-02-17\n", [PERSON]),
        ("Account Number\n0055012\n\nAccount Number\n", [ACCOUNT]),
        ("Mule Accounts\n0055012\n", [ACCOUNT]),
        ("Quarterly review\n\nAccount\n0055012\n", [ACCOUNT]),
        (
            "5501288170\nAna Ruiz\n",
            [Subject(identifiers=[Part("identifier", "5501288170")]), Subject(name="Ana Ruiz")],
        ),
    ],
)
def test_saved_forms_give_their_subjects(content, expected):
    subject_list = read_content(content)
    assert list(subject_list.index_subjects().values()) == expected
    assert "rejected" not in dict(list_notices(subject_list)).values()


@pytest.mark.parametrize(
    ("headings", "expected_role"),
    [
        ("Client Name|Alias|A.K.A.|Name 2|Name #2|PARTY_NAME|Also Known As|Account Holder", "name"),
        ("Account ID|A/C No|Acct #|Beneficiary Account|accountNumber|IBAN", "account"),
        ("Cell Phone|Phone 1|Mobile No.|Contact Number|Tel (home)", "phone"),
        ("Primary Email|E-mail Address|IP Address|Wallet", "identifier"),
        ("Passport|Driver's License No", "identity_document"),
        ("Customer Number|Customer #|Suspect ID|Bank Name|Analyst Name|Place of Birth", None),
        ("Account Type|Password|PIN|Mother's Maiden Name|Notes", None),
    ],
)
def test_heading_gives_its_role(headings, expected_role):
    for heading in headings.split("|"):
        columns = read_content(f"Name,{heading}\n{NAME},5501288170\n").create_preview().columns
        assert [(each.heading, each.role) for each in columns][1:] == [(heading, expected_role)]


@pytest.mark.parametrize(
    ("heading", "cell", "expected"),
    [
        ("phone", "415-555-0134 / (212) 555-0100 (work)", ["415-555-0134", "(212) 555-0100"]),
        ("account", "7731004599\n5501288170 (closed 2024)", ["7731004599", "5501288170"]),
        ("account", "7731004599; 5501288170", ["7731004599", "5501288170"]),
        ("account", "7731 0045 9921", ["7731 0045 9921"]),
        ("account", "5,501,288,170", ["5501288170"]),
        ("email", "a@mail.example,b@mail.example", ["a@mail.example", "b@mail.example"]),
        ("username", "darkfox", ["darkfox"]),
        ("username", "dark.fox_20931", ["dark.fox_20931"]),
        ("address", "418 Larkspur Ave,\nAustin TX 78701", ["418 Larkspur Ave, Austin TX 78701"]),
        ("passport", "KH 6902387", ["KH 6902387"]),
        ("card", "4111 1111 1111 1111", ["4111 1111 1111 1111"]),
        ("alias", "Ann Lee; Bo Ray", ["Ann Lee", "Bo Ray"]),
        ("name", "Ann Lee (aka Bo Ray)", ["Ann Lee", "Bo Ray"]),
        ("name", "Ann Lee & Bo Ray", ["Ann Lee & Bo Ray", "Ann Lee", "Bo Ray"]),
        ("name", "Marchetti,\nLena", ["Marchetti, Lena"]),
        ("company", "Studio 540 LLC", ["Studio 540 LLC"]),
    ],
)
def test_every_value_of_a_cell_is_searched(heading, cell, expected):
    subject_list = read_content(f'ref,{heading}\nA,"{cell}"\n')
    assert (list_values(subject_list), list_notices(subject_list)) == (expected, [])


@pytest.mark.parametrize(
    ("cell", "date_order", "expected_date", "expected_status"),
    [
        ("07161968", None, "1968-07-16", None),
        ("1968-07-20T00:00:00+02:00", None, "1968-07-20", None),
        ("25035", None, "1968-07-16", None),
        ("03/04/1984", "dmy", "1984-04-03", None),
        ("03/04/1984", None, "1984", "rejected"),
        ("1968", None, "1968", None),
        ("07/1968", None, "1968", "ignored"),
        ("1966 to 1970", None, None, "ignored"),
        ("Unknown", None, None, "ignored"),
        ("1900-01-01", None, None, "ignored"),
    ],
)
def test_unclear_birth_date_widens_the_search(cell, date_order, expected_date, expected_status):
    subject_list = read_content(f"name,dob,account\n{NAME},{cell},0055012\n", date_order)
    assert list_values(subject_list) == [" + ".join(filter(None, (NAME, expected_date))), "0055012"]
    assert dict(list_notices(subject_list)).get(2) == expected_status


@pytest.mark.parametrize(
    ("cells", "expected_status", "expected_cause"),
    [
        ("-,", "ignored", "empty"),
        (",?", "ignored", "empty"),
        (",N/A", "ignored", "empty"),
        (",5.50129E+15", "rejected", "rounded"),
        (",****8170", "rejected", "last digits"),
        (",closed", "rejected", "no account"),
        ("C-100234,", "rejected", "not a name"),
        ("x" * 600 + ",", "rejected", "512 characters"),
    ],
)
def test_unread_cell_is_named_and_its_row_is_kept(cells, expected_status, expected_cause):
    kept, unread = read_content(f"name,account,account 2\n{cells},0055012\n").items
    assert (kept.content, unread.row_number, unread.content.status) == (ACCOUNT, 2, expected_status)
    assert expected_cause in unread.content.reason


@pytest.mark.parametrize("row", [",1984-03-04,", "Ruiz, Ana,1984-03-04,1"])
def test_unreadable_row_is_named_and_the_others_are_kept(row):
    subject_list = read_content(f"name,dob,account\n{row}\n,,0055012\n")
    assert (list_notices(subject_list), list_values(subject_list)) == (
        [(2, "rejected")],
        ["0055012"],
    )


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (f"{NAME}\nAccounts\n0055012\n", [NAME, "0055012"]),
        (f"Name,Remarks\n{NAME},x\n\nAccount,Phone\n0055012,\n", [NAME, "0055012"]),
        ("Last,First\nPan,Wei\nCard,Orson\n", ["Wei Pan", "Orson Card"]),
        ("Name,Remarks\nAcme Company,Business\n", ["Acme Company"]),
        (f"Boost Mobile\n{NAME}\nAcme Savings\n", ["Boost Mobile", NAME, "Acme Savings"]),
        ("First,Last,Alias\nLena,Marchetti,Bo Ray\n", [NAME, "Bo Ray"]),
        ("Account,Routing\n0055012,21000021\n", ["0055012 + 021000021"]),
        ("Account,Routing,Account 2\n0055012,021000021,7731004599\n", ["0055012", "7731004599"]),
    ],
)
def test_each_row_is_read_under_its_own_header(content, expected):
    subject_list = read_content(content)
    assert (list_values(subject_list), list_notices(subject_list)) == (expected, [])


@pytest.mark.parametrize(
    ("content", "expected_row"),
    [
        (f"Piet Vandersloot,5501288170\nName,Account\n{NAME},\n", 1),
        (f"Name,Reach at\n{NAME},415-555-0134\n{NAME},212-555-0100\n", 2),
    ],
)
def test_subject_without_a_known_heading_is_rejected_and_not_sent(content, expected_row):
    subject_list = read_content(content)
    assert list_values(subject_list) == [NAME]
    assert list_notices(subject_list) == [(expected_row, "rejected")]


def test_rows_are_numbered_as_in_a_spreadsheet(tmp_path):
    items = read_content('account,note\n0055012,"one\ntwo"\n\n5501288170,\n').items
    assert [item.row_number for item in items] == [2, 4]
    workbook = openpyxl.Workbook()
    workbook.active.append([NAME])
    workbook.create_sheet().append(["0055012"])
    workbook.save(tmp_path / "list.xlsx")
    items = create_subject_list(tmp_path / "list.xlsx").items
    assert [(item.sheet_number, item.row_number) for item in items] == [(1, 1), (2, 1)]


def test_invalid_subject_of_a_program_is_rejected_by_its_number():
    assert list_notices(create_subject_list([ACCOUNT, Subject(name="?")])) == [(2, "rejected")]


@pytest.mark.parametrize(
    ("line", "line_count", "code"),
    [
        ("a,b\n", 2, "missing_column"),
        ("account\n", 1, "invalid_argument"),
        ("1\n", MAX_ROWS + 1, "too_large"),
        ("1\n", 20_000_000, "too_large"),
    ],
)
def test_unusable_list_is_refused(line, line_count, code):
    with expect_error(code):
        read_content(line * line_count)
