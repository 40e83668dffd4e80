"""Whom the asker's institution serves or contacts is not sent, unless the text accuses them."""

import pytest

from fedanswer import parse_question
from tests.query.test_asides import NARRATIVE, list_sent_values


@pytest.mark.parametrize(
    "statement",
    [
        *["The card was mailed to June Roe.", "A replacement card was sent to June Roe."],
        *["The new PIN was mailed to June Roe.", "The statements go to June Roe."],
        *["We mailed a letter to June Roe.", "We issued provisional credit to June Roe."],
        *["We refunded the money to June Roe.", "We spoke to June Roe about it."],
        *["We called June Roe to verify.", "The refund was credited to June Roe."],
        *["The disputed amount was refunded to June Roe.", "We credited $450 back to June Roe."],
        *["Provisional credit of $450 was posted to June Roe.", "We paid the claim to June Roe."],
    ],
)
def test_served_person_is_listed_and_not_sent(statement):
    query = parse_question(NARRATIVE.format(statement, "Has anyone seen this?"))
    assert "roe" not in repr((query.subjects, query.pattern)).lower()
    assert "June Roe" in [notice.text for notice in query.not_searched]


@pytest.mark.parametrize(
    "question",
    [
        *[
            NARRATIVE.format(statement, "Has anyone seen this?")
            for statement in [
                "The gift cards were mailed to Devon Pike.",
                "She mailed the card to Devon Pike.",
                "The stolen card was mailed to Devon Pike.",
                "The fraudster had the card mailed to Devon Pike.",
                "The check was mailed to Devon Pike.",
                "The address was changed online. A new card was mailed to Devon Pike.",
                "We called Devon Pike. Devon Pike had deposited the checks.",
                "We spoke to Devon Pike, the payee.",
                "The teller, Devon Pike, is the suspect.",
                "The fraudulent refund was credited to Devon Pike.",
                "The tax refund was credited to Devon Pike.",
                "The refund was credited to Devon Pike instead.",
                "The refund was credited to Devon Pike, who never made a purchase.",
                "She was told to send the refund to Devon Pike.",
                "The overpayment was returned to Devon Pike.",
                "The wire was credited to Devon Pike.",
            ]
        ],
        NARRATIVE.format("We called Devon Pike.", "Has anyone seen him?"),
        "We spoke with Devon Pike and Lena Marchetti. Anyone?",
    ],
)
def test_accused_or_requested_person_is_sent(question):
    assert "Devon Pike" in list_sent_values(question)


@pytest.mark.parametrize(
    ("question", "name"),
    [
        ("Kite was scammed by a caller with gift cards", "Kite"),
        ("Our customer Born reported a gift card scam", "Born"),
        ("our customer driver reported a gift card scam", "driver"),
    ],
)
def test_short_question_lists_a_victims_surname_that_is_a_word(question, name):
    query = parse_question(question)
    assert name.lower() not in query.pattern
    assert [notice.text for notice in query.not_searched] == [name]


def test_callback_number_of_an_application_is_sent():
    assert list_sent_values("callback number 415-555-0134 on a suspicious application")
    assert "415-555-0134" not in list_sent_values("Seen Devon Pike? Callback number 415-555-0134")


@pytest.mark.parametrize("request_text", ["Has anyone seen this?", "Has anyone seen this account?"])
def test_party_with_one_name_is_searched_or_listed(request_text):
    query = parse_question(NARRATIVE.format("She got a call from Derek.", request_text))
    assert "Derek" in [each.text for each in query.not_searched]


@pytest.mark.parametrize(
    ("question", "number"),
    [
        ("Is 082332206773268025 a known bad CLABE?", "082332206773268025"),
        ("Has the bankgiro 5291-7486 been reported before?", "5291-7486"),
    ],
)
def test_foreign_label_of_an_account_is_no_subject(question, number):
    assert [subject.label for subject in parse_question(question).subjects] == [number]
