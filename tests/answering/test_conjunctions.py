"""Only explicit wording joins or excludes subjects."""

import pytest

from tests.answering.support import grade_record
from tests.query.support import parse_text

RECORD = "Mara Quillon opened account 66120993415 under her real name at Wells Fargo."


@pytest.mark.parametrize(
    "question",
    [
        "Both 66120993415 and 77310045992 are mule accounts. Has anyone seen either?",
        "Both Mara Quillon and Devon Pike deposited bad checks. Has anyone seen them?",
        "Both Mara Quillon and Devon Pike deposited bad checks",
        "Mara Quillon and Devon Pike used the same account. Any hits?",
        "Has anyone seen Mara Quillon and Devon Pike, who work together?",
        "Has anyone seen 66120993415, 77310045992? They are from one case.",
        "Has anyone seen one or both of Mara Quillon and Devon Pike?",
        "Please check both Mara Quillon and Devon Pike.",
        "Please check both accounts: 66120993415 and 77310045992",
        "HAS ANYONE SEEN 66120993415 AND 77310045992",
        "55012881704 AND 77310045992 or 66120993415",
    ],
)
def test_holder_of_one_alternative_matches(question):
    assert grade_record(RECORD, question) == "match"


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("66120993415 AND 77310045992", "possible"),
        ("ACCOUNT 66120993415 AND PHONE 415-555-0134", "possible"),
        ("66120993415 AND 77310045992 AND 55012881704 AND 415-555-0134", "possible"),
        ("66120993415 AND 77310045992 or 55012881704", "possible"),
        ("Has anyone seen Mara Quillon and Devon Pike using the same account?", "possible"),
        ("Has anyone seen both Mara Quillon and Devon Pike?", None),
        ("Mara Quillon and Devon Pike are mules. Has anyone seen them together?", None),
        ("Any hits on Mara Quillon, Devon Pike, Oren Talwick and Ann Ruiz in one case?", None),
    ],
)
def test_holder_of_one_part_of_a_conjunction_is_no_full_match(question, expected):
    assert grade_record(RECORD, question) == expected


def test_exclusion_covers_its_whole_list():
    (subject,) = parse_text(
        "Quillon excluding Paolo Quillon, Ana Quillon and Mara Quillon"
    ).subjects
    assert len(subject.exclusions) == 3
    assert grade_record(RECORD, "Devon Pike excluding Ana Pike, Mara Quillon") == "match"


def test_range_of_a_conjunction_is_one_part():
    question = "both Mara Quillon and 203.0.113.8 to 203.0.113.19"
    assert grade_record("Mara Quillon logged in from 203.0.113.17.", question) == "match"
    question = "device d9f2-77ab AND ip 198.51.100.0/24"
    assert grade_record("A login came from 198.51.100.9.", question) == "possible"


@pytest.mark.parametrize(
    "question",
    [
        "Has anyone seen not only Mara Quillon but also account 66120993415?",
        "Has anyone seen Mara Quillon with or without account 66120993415?",
        "Has anyone seen account 66120993415, if not Mara Quillon?",
        "Has anyone seen account 66120993415, not necessarily Mara Quillon?",
        "Has anyone seen Mara Quillon (not her real name)?",
        "Has anyone seen Mara Quillon, not a real person?",
        "Has anyone seen Mara Quillon, not to mention account 66120993415?",
        "Has anyone other than us seen account 66120993415?",
        "Has anyone except Wells Fargo seen account 66120993415?",
    ],
)
def test_inclusive_phrase_or_comment_excludes_nothing(question):
    assert not any(subject.exclusions for subject in parse_text(question).subjects)
    assert grade_record(RECORD, question) == "match"


@pytest.mark.parametrize(
    ("question", "holder", "other"),
    [
        (
            "Mara Quillon DOB 02/17/1984 (not Mara Quillon DOB 07/23/1951)",
            "Mara Quillon, DOB 02/17/1984,",
            "Mara Quillon, DOB 07/23/1951,",
        ),
        ("Mara Quillon, not Mara Elise Quillon", "Mara Quillon", "Mara Elise Quillon"),
        ("Mara Elise Quillon, not Mara Quillon", "Mara Elise Quillon", "Mara Quillon"),
        ("Oren Talwick excluding Oren Talwick Jr.", "Oren Talwick", "Oren Talwick Jr."),
        ("Oren Talwick Jr. excluding Oren Talwick", "Oren Talwick Jr.", "Oren Talwick"),
        ("Kestrel Motors LLC, not Kestrel Motors Inc", "Kestrel Motors LLC", "Kestrel Motors Inc"),
        ("Quillon excluding Paolo Quillon", "Mara Quillon", "QUILLON, PAOLO"),
        ("Mara Quillon (not the dentist)", "Mara Quillon", "The dentist Mara Quillon"),
    ],
)
def test_exclusion_removes_only_the_namesake(question, holder, other):
    assert grade_record(f"{holder} was paid.", question) == "match"
    assert grade_record(f"{other} was paid.", question) is None
