"""A narrative sends the offender's contact details, and not the customer's."""

import pytest

from fedanswer.member.client.arguments import create_ask
from tests.query.test_asides import list_sent_values

NARRATIVE = (
    "Our customer Dana Whitfield received a call on Monday from a man who claimed to be from the "
    "fraud department. He told her that her money was at risk and she wired $18,400 to Kestrel "
    "Motors LLC, account 5501288170. "
)
PHONE, ADDRESS = "212-555-0188", "77 Elm St, Dayton, OH"


@pytest.mark.parametrize(
    "ending",
    [
        "Any idea why he wanted her SSN 536-22-8174?",
        "Has anyone seen this or similar, she is Dana Whitfield SSN 536-22-8174",
        "Q: Have you seen charges on card 4539148803436467? A: No.",
        *[f"Best number for the customer: {PHONE}.", f"Dana can be reached at {PHONE}."],
        *[f"You can reach her at {PHONE}.", f"She lives at {ADDRESS}."],
        *["Her username is dwhit1951.", "Her online banking user ID is dwhit1951."],
        "We opened a new account 48392017 for the customer.",
        "The wire came from checking 77310045.",
        *[f"Her son reported it. His phone is {PHONE}.", "Her son has his account 48392017 here."],
        *["We do not suspect June Roe.", "We could not send Lena Marchetti the letter."],
        *["Do not contact Kestrel Motors LLC.", "We did not search Kestrel Motors LLC yet."],
    ],
)
def test_only_the_payee_is_sent(ending):
    assert list_sent_values(NARRATIVE + ending) == ["Kestrel Motors LLC", "5501288170"]


@pytest.mark.parametrize(
    ("template", "value"),
    [
        *[("He can be reached at {}.", PHONE), ("He lives at {}.", ADDRESS)],
        *[("His username is {}.", "qflip4471"), ("He gave her the number {}.", PHONE)],
        *[("She called him back at {}.", PHONE), ("The call came from {}.", PHONE)],
        ("She sent a second wire to checking {}.", "77310045"),
        ("A deposit came from checking {}.", "77310045"),
        ("He opened a new account {} for the customer.", "48392017"),
        ("He left a callback number for the customer: {}.", PHONE),
        ("The wire came from checking {} at another bank.", "77310045"),
        ("The payee is Maria Rossi. She can be reached at {}.", PHONE),
        ("A woman called and said she can be reached at {}.", PHONE),
        ("Any idea who owns {}?", PHONE),
        ("Q: Has anyone seen card {}?", "4539148803436467"),
    ],
)
def test_offenders_or_requested_value_is_sent(template, value):
    assert value in list_sent_values(NARRATIVE + template.format(value))


def test_account_of_a_male_customer_is_not_sent_beside_a_male_caller():
    question = NARRATIVE.replace("Dana", "Dan")
    question = question.replace("told her that her money was at risk and she ", "")
    question += "His account is 48392017."
    assert "48392017" not in list_sent_values(question)


def test_account_of_a_female_customer_is_not_sent_beside_a_female_caller():
    question = (
        "Our customer Dana Whitfield reported on Monday that she had been tricked into sending "
        "three wires to Kestrel Motors LLC. She met a woman online. Her husband Tom says he did "
        "not know. Her account 7701288170 was drained."
    )
    assert "7701288170" not in list_sent_values(question)


def test_saved_question_has_no_tax_id_of_a_stolen_record():
    question = "Has anyone seen Devon Pike? 4539148803436467|09/27|264|Ann Lee|536-22-8174|Dayton"
    assert "8174" not in repr(create_ask(question).query)
