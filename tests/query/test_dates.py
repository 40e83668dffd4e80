from datetime import date

import pytest

from fedanswer import RefusalError
from fedanswer.member.query import prepare_query
from fedanswer.member.query.spans import Reason
from tests.query.support import NARRATIVE, parse_text


@pytest.mark.parametrize(
    ("phrase", "expected_since", "expected_until"),
    [
        ("since 2026-03-01", "2026-03-01", None),
        ("since March", "2026-03-01", None),
        ("since October", "2025-10-01", None),
        ("since last June", "2025-06-01", None),
        ("since 3/15", "2026-03-15", None),
        ("since 3/3/26", "2026-03-03", None),
        ("since 03/2026", "2026-03-01", None),
        ("since Friday", "2026-06-26", None),
        ("since the start of the year", "2026-01-01", None),
        ("since two weeks ago", "2026-06-16", None),
        ("after March 1st, 2026", "2026-03-02", None),
        ("before 1 March 2026", None, "2026-02-28"),
        ("after January 2026 and before April 2026", "2026-02-01", "2026-03-31"),
        ("in February 2024", "2024-02-01", "2024-02-29"),
        ("in 2025", "2025-01-01", "2025-12-31"),
        ("during Q2 2026", "2026-04-01", "2026-06-30"),
        ("in the second half of 2025", "2025-07-01", "2025-12-31"),
        ("between January and March 2026", "2026-01-01", "2026-03-31"),
        ("from November to February", "2025-11-01", "2026-02-28"),
        ("from May to August", "2025-05-01", "2025-08-31"),
        ("from 01/15/2026 to 02/03/2026", "2026-01-15", "2026-02-03"),
        ("in the last 30 days", "2026-05-31", None),
        ("past six months", "2025-12-30", None),
        ("last month", "2026-05-01", "2026-05-31"),
        ("this year", "2026-01-01", "2026-12-31"),
        ("YTD", "2026-01-01", None),
    ],
)
def test_date_filter(phrase, expected_since, expected_until):
    query = parse_text(f"Who has seen account 48392017 {phrase}?")
    bounds = [day and day.isoformat() for day in (query.since, query.until)]
    assert bounds == [expected_since, expected_until]
    assert ([each.label for each in query.subjects], query.pattern) == (["48392017"], "")


@pytest.mark.parametrize(
    ("question", "expected_text"),
    [
        ("Who has seen account 48392017 on 2026-03-01?", "on 2026-03-01"),
        ("Who has seen accounts opened before 2020?", "before 2020"),
        ("Any check washing since the holidays?", "since the holidays"),
        ("Any check washing, but not in 2025?", "in 2025"),
        ("Any check washing before 2020 or after 2025?", "before 2020"),
        ("I'm working a case this week, so is check washing rising?", "this week"),
        ("Which team won the title in 2015?", "in 2015"),
        ("She sent two wires in March 2026. Has anyone seen this romance scam?", "in March 2026"),
    ],
)
def test_other_date_is_reported_and_is_no_filter(question, expected_text):
    query = parse_text(question)
    assert (query.since, query.until) == (None, None)
    assert expected_text in [notice.text for notice in query.not_searched]


def test_only_the_request_of_a_narrative_filters():
    assert parse_text(NARRATIVE).since is None
    assert parse_text(NARRATIVE + "Has anyone seen this since 2025?").since == date(2025, 1, 1)


@pytest.mark.parametrize(
    ("question", "expected_message"),
    [
        ("mule cases since 3/1/26", "1 March 2026 .* or 3 January 2026"),
        ("mule cases since 2026-02-30", "not a valid date"),
    ],
)
def test_ambiguous_or_invalid_filter_is_refused(question, expected_message):
    with pytest.raises(RefusalError, match=expected_message):
        parse_text(question)


def test_typed_and_explicit_bounds_intersect():
    query = prepare_query("mule cases in 1970", date(1970, 1, 11), date(1980, 1, 1))
    assert (query.since, query.until) == (date(1970, 1, 11), date(1970, 12, 31))
    with pytest.raises(RefusalError, match="is after the last date"):
        prepare_query("mule", date(2026, 2, 1), date(2026, 1, 1))


@pytest.mark.parametrize("text", ["since new year", "since New Year's", "since the new year"])
def test_new_year_is_the_first_of_january(text):
    query = parse_text(f"614-555-0142 {text}")
    assert (str(query.since), query.pattern, query.not_searched) == ("2026-01-01", "", [])


@pytest.mark.parametrize(
    "sentence",
    [
        "March 2021.",
        "Why was I charged in 2021?",
        "They never had any record of it before 2020.",
        "Can you refund my fees since January?",
    ],
)
def test_date_in_a_customers_own_words_is_no_filter(sentence):
    query = parse_text(NARRATIVE + sentence)
    assert (query.since, query.until) == (None, None)


@pytest.mark.parametrize(
    ("question", "expected_since", "expected_until"),
    [
        ("Ann Ruiz since Thanksgiving", "2025-11-27", "None"),
        ("Ann Ruiz since last summer", "2025-06-01", "None"),
        ("Any hits on Ann Ruiz over the winter?", "2025-12-01", "2026-03-31"),
        ("Ann Ruiz since mid-March", "2026-03-01", "None"),
        ("Ann Ruiz more than a year ago", "None", "2025-06-29"),
        ("washed checks last month", "2026-05-01", "2026-05-31"),
        ("Has anyone seen the summer job scam?", "None", "None"),
        ("Has anyone seen this summer job scam?", "None", "None"),
        ("Has anyone seen wires of more than 2000?", "None", "None"),
    ],
)
def test_named_period_is_a_filter(question, expected_since, expected_until):
    query = parse_text(question)
    assert (str(query.since), str(query.until)) == (expected_since, expected_until)


@pytest.mark.parametrize("day", ["10/2", "10/22"])
def test_day_in_a_note_of_several_sentences_is_no_filter(day):
    query = parse_text(f"Cust came in {day} to wire acct 6628104937. Wire on hold.")
    assert (query.since, query.until) == (None, None)
    assert [subject.label for subject in query.subjects] == ["6628104937"]


@pytest.mark.parametrize(
    "question",
    ["Someone sent $500 to account 48392017 in March", "Any robocalls Monday through Friday?"],
)
def test_date_of_a_described_event_is_reported_and_no_filter(question):
    query = parse_text(question)
    notices = [notice for notice in query.not_searched if notice.reason != Reason.UNAPPLIED]
    assert (query.since, query.until, len(notices)) == (None, None, 1)
