from datetime import date
from pathlib import Path

import pytest

from fedanswer import Part, Subject
from fedanswer.importers.lists import ListFile
from fedanswer.member.screening.subject_list import read_subject_list
from tests.support import expect_error

PERSON = Subject(name="Lena Marchetti", name_kind="person", birth_date=date(1954, 2, 17))
ACCOUNT = Subject(identifiers=[Part("account", "0055012")])


def read_content(content, date_order=None):
    return read_subject_list(ListFile(Path("list.csv"), content.encode()), date_order)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("name,birth_date\nLena Marchetti,1954-02-17\n", [PERSON]),
        ("Watch list\nLast Name;First Name;DOB;Note\r\nMarchetti;Lena;17-Feb-54;x\r\n", [PERSON]),
        (
            "\ufeffName\tDate of Birth\tAcct No.\nLena Marchetti\t2/17/1954\t0055012\n",
            [PERSON, ACCOUNT],
        ),
        ("Account Number\n0055012\n\nAccount Number\n", [ACCOUNT]),
        (
            "5501288170\nAna Ruiz\n",
            [Subject(identifiers=[Part("identifier", "5501288170")]), Subject(name="Ana Ruiz")],
        ),
    ],
)
def test_saved_forms_give_their_subjects(content, expected):
    assert [item.subject for item in read_content(content)] == expected


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        ("Ana Ruiz,03/04/1984,", "month/day or day/month"),
        (",,5.50129E+15", "rounded"),
        (",1984-03-04,", "no name"),
        ("Ruiz, Ana,1984-03-04,1", "more cells"),
    ],
)
def test_unreadable_row_is_reported_and_the_others_are_kept(row, cause):
    rejected, kept = read_content(f"name,dob,account\n{row}\n,,0055012\n")
    assert (rejected.row_number, rejected.subject, kept.subject) == (2, None, ACCOUNT)
    assert cause in rejected.error


@pytest.mark.parametrize(
    ("content", "code"), [("a,b\n1,2\n", "missing_column"), ("account\n", "invalid_argument")]
)
def test_unusable_list_is_refused(content, code):
    with expect_error(code):
        read_content(content)
