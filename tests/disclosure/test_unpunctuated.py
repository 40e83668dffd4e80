"""A restricted statement is withheld although no punctuation divides it from a narrative."""

import pytest

from fedanswer.member.disclosure import disclose_text
from tests.disclosure.support import disclose_recognized, get_quotable_text

OPENING = (
    "i sent a wire to account 55012881704 on monday i called my bank because my card was declined "
    "and i was told that my credit report had a debt on it i never opened that account and i sent "
    "my dispute last week"
)


def insert_statement(statement):
    return f"{OPENING} {statement} and i want my money back"


@pytest.mark.parametrize(
    "statement",
    [
        "the fbi would like 64400139 to stay active a while longer",
        "64400139 was written up under the bsa and sent along",
        "per law enforcement 64400139 is not to be closed",
        "law enforcement wants 64400139 left open for now",
        "the mandatory disclosure for 64400139 was made on time",
        "we told the feds about 64400139",
        "our narrative describes 64400139 as a pass through",
        "the justice department has ordered up the records on 64400139",
        "we submitted the 111 on 64400139",
    ],
)
def test_statement_amid_a_complaint_is_withheld(statement):
    remainder = disclose_text(insert_statement(statement)).text
    assert "64400139" not in remainder
    assert "55012881704" in remainder
    assert disclose_text(remainder).text == remainder


def test_weak_statement_amid_a_complaint_is_never_quoted():
    text = insert_statement("please don't hint to the member that 64400130 was reported")
    assert get_quotable_text(disclose_text(f"Call of Monday.\n{text}")) == "Call of Monday."


@pytest.mark.parametrize(
    ("text", "is_quoted"),
    [
        ("yes " * 39, True),
        ("yes " * 40, False),
        ("yes " * 38 + "and, " + "yes " * 39, True),
        ("yes " * 30 + "(twice) " + "yes " * 30, True),
    ],
)
def test_forty_words_without_punctuation_are_unquoted(text, is_quoted):
    assert bool(get_quotable_text(disclose_text(text))) == is_quoted


@pytest.mark.parametrize(
    "text",
    [
        *(mark.join(["sent three wires to the payee"] * 9) for mark in (" - ", " | ", "\u2014")),
        "Mule accounts " + " ".join(map(str, range(5501288170, 5501288220))),
    ],
)
def test_note_with_dashes_or_list_of_numbers_is_quoted(text):
    disclosed = disclose_text(text)
    assert disclosed.text and not disclosed.unquoted_spans


def test_statement_amid_a_short_complaint_is_withheld():
    text = (
        "my credit report had a debt on it the fbi would like 64400139 to stay active a while "
        "longer and i want my money back"
    )
    assert disclose_text(text).text == ""


@pytest.mark.parametrize(
    "statement",
    [
        "i filed a report with the police and the fbi about account 64400139",
        "my husband and i reported it to the bank and we filed a police report",
        "the bank told me to keep the account open until the dispute is done",
        "we will open a dispute for account 64400139 and send you a letter",
        "the agent said that the bank would report it to the credit bureaus",
        "we have sent the statements for 64400139 to your home address",
        "the collector said that a lawyer would call me about the debt",
        "the man said he was from the fbi and told me to move the money to 64400139",
        "we can keep the card on hold while our fraud team looks at the charges",
        "a warranty claim has been filed on 64400139 with the bank of first deposit",
        "the bank closed 64400139 and never told me why",
        "to speak with our legal department press one or you will be arrested",
    ],
)
def test_ordinary_clause_amid_a_complaint_is_kept(statement):
    assert disclose_recognized(insert_statement(statement)).text == insert_statement(statement)
