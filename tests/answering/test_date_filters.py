"""A date removes a holder only if the request bounds the records with it."""

from datetime import date

import pytest

from fedanswer.common.errors import RefusalError
from fedanswer.member.query.parsing import prepare_query
from fedanswer.member.query.spans import Reason
from tests.answering.support import grade_record
from tests.query.support import parse_text

RECORD = "Mara Quill of August Moon LLC opened account 66120993415."


@pytest.mark.parametrize(
    "question",
    [
        "Can you check account 66120993415 today?",
        "Please run Mara Quill before Friday",
        "check account 66120993415 this week",
        "Any history on account 66120993415 from yesterday's alert?",
        "Has anyone seen account 66120993415, which hit us last week?",
        "Has anyone seen Mara Quill, who has been wanted since 2026?",
        "Has anyone seen Mara Quill, a customer of ours since January?",
        "Has anyone seen Mara Quill (arrested in 2022)?",
        "Has anyone seen a woman arrested in 2022 named Mara Quill?",
        "Has anyone seen Mara Quill? She was here last week.",
        "Mara Quill. Active since January.",
        "Has anyone seen Mara Quill driving a 2019 sedan?",
        "Has anyone seen Mara Quill filing for 2023 tax refunds?",
        "Has anyone seen Mara Quill with check number 2024?",
        "Has anyone seen account 77310045992 since March or Mara Quill?",
        "Has anyone seen Mara Quill outside of March 2025?",
        "Has anyone seen Mara Quill around May 2025?",
        "Has anyone seen Mara Quill with a card valid through 2024?",
        "Has anyone seen account 66120993415 good until March 2024?",
        "Has anyone seen August Moon LLC in business since 2026?",
        "Has anyone seen Mara Quill, not just in 2026?",
        "Has anyone seen Mara Quill since March 2026 or before?",
        "Has anyone seen Mara Quill in June, July or August 2025?",
        "Has anyone seen Mara Quill following March 2025?",
        "Has anyone seen Mara Quill in 2024 or around May 2025?",
        "Has anyone seen Mara Quill in March 2025 or thereafter?",
        "Has anyone seen Mara Quill before 2024 or since March 2025?",
    ],
)
def test_date_that_is_not_the_requests_bound_is_listed_and_no_filter(question):
    query = parse_text(question)
    assert (query.since, query.until) == (None, None)
    assert query.not_searched
    assert grade_record(RECORD, question) == "match"


def test_month_that_starts_a_name_is_no_filter():
    assert grade_record(RECORD, "Has anyone seen checks from August Moon LLC?") == "match"


@pytest.mark.parametrize(
    ("phrase", "expected_since", "expected_until"),
    [
        ("between March 2025 and now", "2025-03-01", None),
        ("from March 2025 until the present", "2025-03-01", None),
        ("from March 2025 on", "2025-03-01", None),
        ("going back to March 2025", "2025-03-01", None),
        ("since 2023-2024", "2023-01-01", None),
        ("since March or April", "2026-03-01", None),
        ("since January through March", "2026-01-01", "2026-03-31"),
        ("as far back as 2023", "2023-01-01", None),
        ("starting in March 2025", "2025-03-01", None),
        ("in or after March 2025", "2025-03-01", None),
        ("in March 2025 or later", "2025-03-01", None),
        ("in March 2025 or earlier", None, "2025-03-31"),
        ("no later than March 2025", None, "2025-03-31"),
        ("before the end of 2025", None, "2025-12-31"),
        ("before the start of 2025", None, "2024-12-31"),
        ("after the start of 2025", "2025-01-01", None),
        ("after the end of 2025", "2026-01-01", None),
        ("after mid-March 2025", "2025-03-01", None),
        ("in 2024 or since March 2025", "2024-01-01", None),
        ("before 2024 or in March 2025", None, "2025-03-31"),
        ("in 2025 or 2023", "2023-01-01", "2025-12-31"),
        ("since 03/22/2005", "2005-03-22", None),
        ("today", "2026-06-30", "2026-06-30"),
    ],
)
def test_explicit_period_is_read_whole(phrase, expected_since, expected_until):
    query = parse_text(f"Has anyone seen account 66120993415 {phrase}?")
    bounds = [day and day.isoformat() for day in (query.since, query.until)]
    assert (bounds, query.pattern, query.not_searched) == ([expected_since, expected_until], "", [])


@pytest.mark.parametrize(
    "question",
    [
        "Can you check Mara Quill since January?",
        "Has anyone seen Mara Quill or account 77310045992 in 2026?",
        "Has anyone seen Mara Quill, who sells cars, since January?",
        "Has anyone seen Mara Quill? Only records since January, please.",
        "Since January, has anyone seen Mara Quill?",
        "In 2026, has anyone seen Mara Quill?",
        "Any Mara Quill wires since January?",
        "Have you seen Mara Quill this year?",
    ],
)
def test_explicit_period_filters(question):
    assert grade_record(RECORD, question) is None
    assert grade_record(RECORD, question, date(2026, 2, 1)) == "match"


def test_nul_character_is_no_date():
    query = parse_text("Mara Quill \0\0 phone 415 555 0134")
    assert [subject.label for subject in query.subjects] == ["Mara Quill", "415 555 0134"]


def test_refusal_names_given_dates_that_exclude_those_of_the_question():
    message = r"question's dates \(since 2026-03-01\) and the given dates \(until 2025-01-31\)"
    with pytest.raises(RefusalError, match=message):
        prepare_query("account 66120993415 since March 2026", until=date(2025, 1, 31))


@pytest.mark.parametrize(
    "text",
    [
        "DOB 1983 to 1985",
        "DOB 1983-1985",
        "YOB 1983-1985",
        "DOB before 1990",
        "DOB 01 Jan 1983 to 31 Dec 1985",
        "DOB March 2011",
        "birth year 1983-1985",
        "born between 1983 and 1985",
        "(1984-2024)",
    ],
)
def test_range_of_birth_dates_is_listed_and_is_no_filter(text):
    query = parse_text(f"Mara Quillon {text}")
    notices = [notice for notice in query.not_searched if notice.reason != Reason.UNAPPLIED]
    assert (query.since, query.until, len(notices)) == (None, None, 1)


@pytest.mark.parametrize(
    ("question", "is_filtered"),
    [
        ("Does anyone have account 6612099341 on file today?", False),
        ("Has anyone seen Mara Quillon DOB 02/17/1984 since March?", True),
        ("Has anyone seen Mara Quillon born 1984 in 2025?", True),
        ("Has anyone seen Mara Quillon 2024-2025?", True),
        ("Has anyone seen Mara Quillon from 1999 to 2005?", True),
        ("Does anyone have wires to account 6612099341 this month?", True),
    ],
)
def test_only_a_date_of_the_records_filters(question, is_filtered):
    assert bool(parse_text(question).since) == is_filtered


@pytest.mark.parametrize(
    "question",
    [
        "Has anyone seen Jason Osborn since March 2026?",
        "Has anyone seen Mara Sanborn before 2019?",
        "Has anyone seen 22 Oak St Apt B in 2019?",
        "Has anyone seen a stolen date of birth in the last 30 days?",
        "Has anyone seen Mara Quillon 1999-2005?",
        "Does anyone have wires to account 6612099341 today?",
    ],
)
def test_date_that_is_no_birth_date_is_a_filter(question):
    query = parse_text(question)
    assert query.since or query.until
