"""The leaks and misses of disclosure that are open. journal/remaining-leaks.md has the attempts."""

import pytest
from msgspec.structs import replace

from fedanswer import Part, Query, Subject
from fedanswer.importers import read_documents
from fedanswer.member.disclosure import disclose_text
from tests.answering.support import grade_record
from tests.query.support import parse_text

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A known issue")

FOOTER = "This email is privileged and confidential. If you received it in error, delete it."


@pytest.mark.parametrize(
    ("record", "private_text"),
    [
        ("The courier was to say avocado at the door.", "avocado"),
        ("He passed the password check with Studebaker right away.", "Studebaker"),
        ("Entry to the portal needs 19/07/88.", "19/07/88"),
        ("Omar Diaz got the thirty-day treatment.", "thirty-day"),
    ],
    ids=[
        "unlabelled word",
        "word before an adverb",
        "shape of a date",
        "indirect statement",
    ],
)
def test_private_text_is_not_quoted(record, private_text):
    assert private_text not in disclose_text(record).text


@pytest.mark.parametrize(
    ("record", "question"),
    [
        (f"{FOOTER}\nDo not repay account 4402918837.", "account 4402918837"),
        ("Funds left for 7731 0045 9921 7316 on Monday.", "account 7731004599217316"),
        ("He paid for surgery for Marie Bamberger.", "Marie Bamberger"),
        ("Code word: Tea with Emily Rose", "Emily Rose"),
        ("The password turned out to be Hazelnut.", "hazelnut"),
    ],
    ids=[
        "below a footer",
        "PIN beside an account",
        "unlisted eponym",
        "name in a password",
        "mentioned word",
    ],
)
def test_guess_is_not_confirmed_without_a_charge(record, question):
    query = replace(parse_text(question), searches_masked_values=False)
    assert grade_record(record, query) is None


@pytest.mark.parametrize(
    ("record", "question"),
    [
        ("Funds left for 8055 71569380 on Monday.", "account 805571569380"),
        ("Funds left for 7731 0045 9921 7316 on Monday.", "account 773100459921"),
        ("Funds left for 4539 1488 0343 7316 on Monday.", "account 4539 1488 0343"),
        ("[01:10] Caller: the account was 5501 288\n[01:13] Caller: 170.", "account 5501288170"),
        ("We filed a SAR. It was Omar Diaz who opened the account.", "Omar Diaz"),
        ("Mail goes to 4182 Larkspur now.", "4182 Larkspur Ln"),
        ("The teller remembered 07 357 8631 1 from last summer.", "account 0735786311"),
        (
            "Agent: Before we discuss the SAR, what is the code word?\n"
            "Caller: Okay. Account 7731004599, Juniper.",
            "account 7731004599",
        ),
        (
            "She gave her password and paid Vexley 24 LLC.",
            Query(subjects=[Subject(identifiers=[Part("identifier", "Vexley 24 LLC")])]),
        ),
    ],
    ids=[
        "short account in two groups",
        "unspaced account beside a further group",
        "further group after a card's prefix",
        "shown part",
        "back reference",
        "no street type",
        "rare format",
        "reply to a withheld prompt",
        "masked word in an identifier",
    ],
)
def test_holder_is_listed(record, question):
    assert grade_record(record, question)


def test_withheld_edit_keeps_the_reference_of_a_row_without_a_key(tmp_path):
    note = "Account 4402918837 got a wire."
    (path := tmp_path / "rows.csv").write_text(f"text\n{note}\n{note} We filed a SAR.\n")
    assert len({document.id for document in read_documents([path])}) == 1
