"""A condition that is not applied is in `not_searched`."""

import pytest

from fedanswer import parse_question
from tests.query.support import NARRATIVE, parse_text
from tests.support import expect_error


def list_notices(question):
    return [notice.text for notice in parse_text(question).not_searched]


@pytest.mark.parametrize(
    "condition",
    [
        *["over $20,000", "of more than 20k", "under 9500", "of at least $9,512.44", "> $20,000"],
        *["between $5,000 and $20,000", "of $20,000 or more", "of $20k+", "of $5,000-$20,000"],
        *["exceeding USD 20,000", "above ten thousand", "of $20,000 or greater", "over 1000000"],
        *["over 1 million", "below the $10,000", "of more than three"],
    ],
)
def test_bound_on_an_amount_is_reported_and_is_no_subject(condition):
    question = f"Show me wires {condition} to Brightwell Logistics"
    assert [subject.label for subject in parse_text(question).subjects] == ["Brightwell Logistics"]
    assert list_notices(question) == [condition.removeprefix("of ")]


@pytest.mark.parametrize(
    "question",
    ["Anything about 48392017?", "Anything about 77310?", "booked under 55012-88170", "$9,512.44"],
)
def test_value_after_a_preposition_is_no_bound(question):
    assert parse_text(question).subjects
    assert not list_notices(question)


@pytest.mark.parametrize(
    ("question", "fragment"),
    [
        ("Emails ending in 91@protonmail.com", "91@protonmail.com"),
        ("any email like *91@protonmail.com", "91@protonmail.com"),
        ("addresses that end with ike@protonmail.com", "ike@protonmail.com"),
        ("...naike91@protonmail.com", "naike91@protonmail.com"),
        ("emails like odunaike*@protonmail.com", "odunaike"),
        ("emails containing odunaike91", "odunaike91"),
        ("domains ending in refunds.example", "refunds.example"),
    ],
)
def test_part_of_a_value_is_reported(question, fragment):
    assert any(fragment in text for text in list_notices(question))


@pytest.mark.parametrize(
    "question",
    [
        *["What other accounts are linked to him?", "Does she have loans?", "Anything on them?"],
        *["Has anyone seen this account?", "Who else banks that company?", "What is his address?"],
    ],
)
def test_question_about_only_a_missing_referent_is_refused(question):
    with expect_error("invalid_question"):
        parse_text(question)


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("Did he send money to account 5501288170?", ["he"]),
        ("Did he pay Kestrel Motors LLC?", ["he"]),
        ("Has she bought gold bars?", ["she"]),
        ("Did they also use Zelle?", ["they"]),
        ("Who else sent money to that account?", ["that account"]),
        ("Has anyone had their ATMs skimmed?", []),
        ("Has anyone seen toll texts that customers get?", []),
        ("Has anyone seen a fake account, with victims wiring to that account?", []),
        ("Has anyone seen a caller who says he is a deputy?", []),
        ("Has anyone seen him? Devon Pike", []),
        ("Has anyone seen this scam with gold bars?", []),
    ],
)
def test_pronoun_without_a_referent_is_reported(question, expected):
    assert list_notices(question) == expected


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("Show me six-figure wires to Brightwell Logistics", "six-figure wires"),
        ("Who has seen Brightwell Logistics with the same beneficiary?", "same beneficiary"),
        ("Who has seen Brightwell Logistics at the same branch?", "same branch"),
        ("Any large cash deposits by Devon Pike?", "large cash deposits"),
        ("returned checks from account 5501288170", "returned checks"),
        ("Wires to Kestrel Motors LLC that were recalled", "Wires; recalled"),
        ("Has anyone seen Devon Pike on weekends?", "weekends"),
        ("Has anyone seen customer Ines Marchetti in a card dispute?", "card dispute"),
        ("Has anyone sent $500 to account 5501288170?", "sent $500"),
        ("Has anyone seen account 6612099341 at Truist?", "Truist"),
        ("Has anyone seen Devon Pike as a guarantor?", "guarantor"),
        ("Has anyone seen Devon Pike? Only international wires.", "international wires"),
        ("Any round-dollar transfers to oyelaran?", "round-dollar transfers"),
        (f"{NARRATIVE}Who has seen large wires to account 5501288170?", "large wires"),
    ],
)
def test_condition_without_a_number_or_pronoun_is_reported(question, expected):
    assert expected in list_notices(question)
    assert question.startswith(NARRATIVE) or parse_question(question).not_searched


@pytest.mark.parametrize(
    "question",
    [
        *["Has anyone seen payments to Brightwell Logistics?", "Who has sent money to Devon Pike?"],
        *["IMEI 356938104472915", "Has dp71@mail.example been used?", "card ending in 6612"],
        *["Devon Pike and Kestrel Motors LLC in the same case", "312-555-0177 + bail scam"],
        "Who has seen Geek Squad renewal scams?",
    ],
)
def test_label_predicate_and_applied_words_are_not_reported(question):
    assert not list_notices(question)


def test_name_that_reads_as_a_place_in_a_signature_is_reported():
    question = "Mule accounts received checks.\n\nthanks, 10000000. in Kestrel Marchetti"
    assert "Kestrel Marchetti" in list_notices(question)


@pytest.mark.parametrize(
    ("text", "expected_words"),
    [
        ("accounts 5501288170 through 5501288179", ["through"]),
        ("accounts 5501288170 to 5501288179", ["to"]),
        ("accounts 55012-88170 thru 88179", ["thru"]),
        ("phones 415-555-0130 through 415-555-0139", ["through"]),
        ("wires from account 5501288170 to 5501288179", []),
        ("account 5501288170 through 7731004599", []),
        ("203.0.113.8 to 203.0.113.19", []),
    ],
)
def test_range_of_numbers_is_reported(text, expected_words):
    notices = parse_text(f"Who has seen {text}?").not_searched
    assert [each.text for each in notices if "range" in each.reason] == expected_words
