"""No word of a name that is unselected, or listed as not searched, is in a batch (P8)."""

import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.quality.parties import DATA_DIRECTORY
from fedanswer import SelectionRequiredError, parse_question
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.plans import create_plan
from tests.query.support import NARRATIVE, parse_text
from tests.silo.batches import create_batch

SHORT_CASES = [
    line
    for line in (DATA_DIRECTORY / "short_cases.txt").read_text().splitlines()
    if line and not line.startswith("#")
]
ONE_PARTY_CASE = "Any fake sheriff calls, as with {Myrtle Haines}?"
SUBJECTS = st.sampled_from(["Marisol Quintanar", "844-555-0162", "account 4402918837"])
GIVEN_NAMES = st.sampled_from(["Edith", "Hope", "Walter", "Ngozi"])
SURNAMES = st.sampled_from(["Lindqvist", "Baker", "Jones", "Okonkwo", "Fisher"])
RELATIONS = [
    *("{subject} called {name}", "{subject} keeps texting {name}", "{name} -> {subject}"),
    *("Any hits on {subject} for {name}?", "Need anything on {subject} re {name}"),
    *("Who has seen {subject} (courier in the {name} matter)?", "{name} wire to {subject}"),
    *("Working the {name} file, need anything on {subject}", "{subject}, caregiver of {name}"),
    *("Has anyone seen {subject} defrauding {name}?", "Our customer {name} paid {subject}."),
]
MENTIONS = ["", " The {plural}' savings were emptied.", " {surname}'s son called us."]


def find_sent_words(query, words):
    """Return those of `words` that are in the plaintext of the batch for `query`."""
    batch = create_batch(plans=[create_plan(query)], batch_key=bytes(16), call_ids=b"")
    plaintext = encode_message(batch).lower()
    return [word for word in words if word.lower().encode() in plaintext]


@settings(max_examples=400, deadline=None, derandomize=True)
@given(SUBJECTS, GIVEN_NAMES, SURNAMES, st.sampled_from(RELATIONS), st.sampled_from(MENTIONS))
def test_no_word_of_an_unselected_name_is_in_the_batch(
    subject, given_name, surname, relation, mention
):
    plural = surname + ("es" if surname.endswith("s") else "s")
    question = relation.format(subject=subject, name=f"{given_name} {surname}")
    question += ("." * (question[-1] not in ".?") + mention) * bool(mention)
    question = question.format(plural=plural, surname=surname)
    try:
        query = parse_question(question)
    except SelectionRequiredError as error:
        query = parse_text(question, [c.number for c in error.candidates if c.text in subject])
    assert find_sent_words(query, [given_name, surname, subject.split()[-1]]) == [
        subject.split()[-1]
    ]


@pytest.mark.parametrize(
    "question",
    [
        "Need anything on 844-555-0162 and the Pinnacle Dental invoices",
        f"{NARRATIVE}she runs it as blessed hands circle.",
    ],
)
def test_name_that_is_listed_as_not_searched_is_not_sent(question):
    query = parse_text(question, "none" if "blessed" in question else None)
    names = [each.subject.name for each in query.not_searched if each.subject and each.subject.name]
    assert {"Pinnacle Dental", "blessed hands circle"} & {*names}
    assert find_sent_words(query, " ".join(names).split()) == []


@pytest.mark.parametrize(
    "case",
    [
        pytest.param(case, marks=pytest.mark.xfail(strict=True, reason="It names only one party."))
        if case == ONE_PARTY_CASE
        else case
        for case in SHORT_CASES
        if "{" in case
    ],
)
def test_short_question_sends_no_own_party_without_a_selection(case):
    try:
        query = parse_question(re.sub("[{}]", "", case))
    except SelectionRequiredError as error:
        assert error.candidates
    else:
        assert find_sent_words(query, re.search("{(.*)}", case)[1].split()) == []


@pytest.mark.parametrize("question", [case for case in SHORT_CASES if "{" not in case])
def test_short_direct_question_needs_no_selection(question):
    assert parse_question(question).subjects


@pytest.mark.xfail(strict=True, reason="Ordinary words in lower case have no form of a name.")
def test_name_of_ordinary_words_in_a_short_question_is_not_sent_as_a_pattern():
    query = parse_text("donations sent to little lambs daycare fund were never delivered")
    assert "lambs" not in query.pattern


@pytest.mark.parametrize(
    "question",
    [
        "In what year was the Ironleaf Growth Fund created?",
        "Where is the office of Redfern Imports LLC?",
    ],
)
def test_question_for_a_fact_needs_no_selection(question):
    assert parse_question(question).subjects


@pytest.mark.parametrize("link", ["goes by", "is known as", "calls himself"])
def test_alias_after_a_definite_description_needs_no_selection(link):
    query = parse_question(f"Has any bank seen the man who {link} Marcus Oyelaran?")
    assert [subject.name for subject in query.subjects] == ["Marcus Oyelaran"]
