from datetime import date

import pytest

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.search import MAX_IDENTIFIERS, TERM_CAPACITIES
from fedanswer.member.text.planning import KEYWORD_BYTES_PER_TERM, plan_question
from tests.text.matching import analyze_text

NARRATIVE = (
    "On 03/14/2026 at 10:45 our customer Mary Jones, 78, had a call from Officer Bella Watson of "
    "the Social Security Administration. She was told that since March 2026 an Apple iPhone 14 had "
    "been billed to her Amazon account for $1,499.99, and that she had to buy Best Buy gift cards "
    "with her card ending in 4417 within a 24-hour period. "
)


@pytest.mark.parametrize(
    ("question", "expected_words"),
    [
        ("Which other members have seen this mule-account pattern?", "mule account"),
        ("Has any other bank or credit union encountered similar check kiting?", "check kiting"),
        ("re: who paid the mule (wire", "paid mule wire"),
        ("mule -wire", "mule wire"),
        ("mule AND", "mule"),
        ('title:"mule"^2 OR wire*', "title mule 2 wire"),
        ("w00123 w04567 w00999 w01000", "w00123 w04567 w00999 w01000"),
        ("IL-6 rises in COVID-19 patients", "il 6 rises covid 19 patients"),
        ("cash deposits just under $10,000", "cash deposits 10000"),
    ],
)
def test_pattern_has_ranking_words_only(question, expected_words):
    planned = plan_question(question)
    assert planned.words == tuple(expected_words.split())
    assert planned.plan.keywords == " ".join(sorted(planned.words))
    assert planned.plan.identifiers == ()


@pytest.mark.parametrize(
    "text",
    ["Überweisung gefälschte Rechnung", "冒充银行客服的诈骗电话", "बैंक से धोखाधड़ी", "e-mail 9.5%"],
)
def test_question_terms_are_terms_of_the_same_text_as_a_document(text):
    plan = plan_question(text).plan
    terms = {*plan.terms, *[term for phrases in plan.identifiers for term in phrases[0]]}
    assert terms
    assert terms <= set(analyze_text(text).terms.tolist())


def test_incidental_details_of_a_narrative_only_rank():
    planned = plan_question(NARRATIVE * 30)
    assert planned.is_narrative
    assert (planned.plan.identifiers, planned.since, planned.until) == ((), None, None)
    assert planned.term_counts[planned.words.index("amazon")] == 30


@pytest.mark.parametrize(
    ("request_sentence", "expected_is_optional"),
    [
        ("", True),
        ("Has anyone seen this?", True),
        ("Has anyone seen this account or a similar scheme?", True),
        ("Do not tell anyone about this account.", True),
        ("Has anyone seen this account?", False),
        ("Which members have seen Jose Munoz?", False),
    ],
)
def test_identifiers_of_a_narrative_restrict_only_on_request(
    request_sentence, expected_is_optional
):
    details = "She wired the rest to Jose Munoz, account 4839-2017-4455. "
    planned = plan_question(NARRATIVE + details + request_sentence)
    assert planned.identifier_labels == ("Jose Munoz", "4839-2017-4455")
    assert planned.plan.is_identifier_optional == expected_is_optional
    assert not {"jose", "483920174455"} & set(planned.words)


def test_request_after_a_narrative_can_filter_by_date():
    assert plan_question(NARRATIVE + "Has anyone seen this since 2025?").since == date(2025, 1, 1)


def test_filing_statement_in_a_narrative_leaves_no_trace_in_plan():
    planned = plan_question(NARRATIVE + "We filed a SAR on 2 May 2026, BSA ID 31000012345678.")
    assert planned.plan == plan_question(NARRATIVE).plan


def test_largest_question_fits_the_largest_capacity():
    accounts = ", ".join(f"AB-{index:04}-CD-9911-EF" for index in range(MAX_IDENTIFIERS))
    plan = plan_question(accounts + "".join(f" the é{index}" for index in range(1000))).plan
    assert len(plan.identifiers) == MAX_IDENTIFIERS
    assert plan.term_capacity == TERM_CAPACITIES[-1]
    assert len(plan.keywords.encode()) <= KEYWORD_BYTES_PER_TERM * TERM_CAPACITIES[-1]


@pytest.mark.parametrize(
    ("phrase", "expected_since", "expected_until"),
    [
        ("since 2026-03-01", "2026-03-01", None),
        ("after March 1st, 2026", "2026-03-02", None),
        ("before 1 March 2026", None, "2026-02-28"),
        ("in February 2024", "2024-02-01", "2024-02-29"),
        ("in 2025", "2025-01-01", "2025-12-31"),
        ("during Q2 2026", "2026-04-01", "2026-06-30"),
        ("in the second half of 2025", "2025-07-01", "2025-12-31"),
        ("between January and March 2026", "2026-01-01", "2026-03-31"),
        ("from 01/15/2026 to 20/02/2026", "2026-01-15", "2026-02-20"),
        ("in the last 30 days", "2026-05-31", None),
        ("since 03/04/2026", None, None),
        ("on 2026-03-01", None, None),
        ("opened before 2020", None, None),
    ],
)
def test_typed_date_filter(phrase, expected_since, expected_until):
    planned = plan_question(f"Who has seen account 48392017 {phrase}?", today=date(2026, 6, 30))
    days = [day and day.isoformat() for day in (planned.since, planned.until)]
    assert days == [expected_since, expected_until]
    assert planned.identifier_labels == ("48392017",)


@pytest.mark.parametrize(
    "question",
    [
        "Which team won the title in 2015?",
        "The customer sent two wires in March 2026. Has anyone seen this romance scam?",
    ],
)
def test_date_of_an_event_is_no_filter(question):
    assert plan_question(question).since is None


def test_typed_and_explicit_filters_intersect():
    plan = plan_question("mule cases in 1970", date(1970, 1, 11), date(1980, 1, 1)).plan
    assert (plan.first_day, plan.last_day) == (10, 364)


@pytest.mark.parametrize(
    ("question", "expected_code"),
    [
        ("", "invalid_question"),
        (" ?! \n", "invalid_question"),
        ("mule cases since 2026-02-30", "invalid_question"),
        pytest.param("a" * 50_000, "question_too_long", id="characters"),
        pytest.param("a " * 5_000, "question_too_long", id="words"),
        pytest.param(
            " ".join(map(str, range(48392001, 48392066))), "too_many_identifiers", id="65"
        ),
    ],
)
def test_bad_question_is_refused(question, expected_code):
    with pytest.raises(RefusalError) as error:
        plan_question(question)
    assert error.value.code == expected_code


def test_empty_date_range_is_refused():
    with pytest.raises(RefusalError, match="since=2026-02-01 is after until=2026-01-01"):
        plan_question("mule", date(2026, 2, 1), date(2026, 1, 1))


@pytest.mark.parametrize(
    ("question", "expected_labels"),
    [
        ("Who has seen $9,500 sent to account 48392017?", ["48392017"]),
        ("Who has seen $9,500 or account 48392017?", ["$9,500", "48392017"]),
        ("Anyone seen $500 gift cards?", []),
        ("Anyone seen John Smith (DOB 04/12/1981) at 42 Elm St, Salem, IL 62704?", ["John Smith"]),
        ("Has anyone seen 1420 Birch Avenue?", ["1420 Birch Avenue"]),
        ("Has anyone seen check washing? Thanks, Karen Miller", []),
        ("Any similar activity: used car exports?", []),
        ("Which members have seen forged papers for baroque violins?", []),
        ("Who has seen 48392017 (2 alerts here)?", ["48392017"]),
        ("Who has seen 48392017 3 wires in a row?", ["48392017"]),
        ("Row 7 | 48392017 | Susanne Adam / 29-31-92", ["48392017", "Susanne Adam", "29-31-92"]),
        ("The payee\u2014jo@x.example\u2014never replied", ["jo@x.example"]),
        ("URGENT - 314(b) request re Ekaraj Ganesh - respond by Friday", ["Ekaraj Ganesh"]),
        ("Morning all, quick one: does $4,336.72 ring a bell? Cheers, Dana", ["$4,336.72"]),
        ("lookup 4839 2017 4455 2nd request", ["4839 2017 4455"]),
        ("Trace 4839 2017 4455 - 5 payments so far", ["4839 2017 4455"]),
        ("Police asked us about 23077.49; do other members have it?", ["23077.49"]),
        ("FW: RE: falak kenlan // next steps", ["falak kenlan"]),
        ("Subject: Marcelina Grabias, DOB 02/11/1984", ["Marcelina Grabias"]),
        ("Rescreen PAUL CAMACHO please", ["PAUL CAMACHO"]),
        ("Who has seen A1 Towing Inc?", ["A1 Towing Inc"]),
        ("ANYONE SEEN DEPOSITS OF OVER 1000 IN CASH", []),
    ],
)
def test_uncertain_mention_restricts_only_as_the_subject(question, expected_labels):
    assert list(plan_question(question).identifier_labels) == expected_labels
