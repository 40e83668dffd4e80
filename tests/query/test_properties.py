"""Nothing is dropped silently, and no text breaks the parser."""

import re
from contextlib import suppress

from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.quality.parties import read_case_narratives, read_questions
from fedanswer import RefusalError
from fedanswer.member.query import prepare_query
from tests.query.support import NARRATIVE, parse_text

NAMES = st.builds(
    "{} {}".format,
    st.sampled_from(["Lena", "Tunde", "Grace", "Wei", "Kestrel", "Silver", "Xiomara"]),
    st.sampled_from(["Marchetti", "Oyelaran", "Stone", "Zhang", "Freight", "Holdings LLC"]),
)
IDENTIFIERS = st.one_of(
    st.integers(10**7, 10**12).map(str),
    st.integers(1000, 9999).map("415-555-{}".format),
    st.integers(10, 99).map("payee{}@mail.example".format),
    st.integers(1000, 9999).map("ZX-{}-KQ".format),
)
DATES = st.sampled_from(["2025-04-17", "17 April 2025", "04/17/2025", "April 2025", "April 17"])
NEGATIONS = st.sampled_from(["no", "not", "never", "without"])
VALUE_CONTEXTS = [
    *("{}", "has anyone seen {}", "wires to {}", "our customer {}", "the victim, {}, lost money"),
    *("but not {}", "both {} and others", "our case {}", "thanks, {}", "a fake {} invoice"),
    *('the memo "{}"', "we filed a SAR on {}", "in {}", "({})", "routing {}", "DOB {}"),
]
DATE_CONTEXTS = ["{}", "since {}", "on {}", "born {}", "opened before {}", "not after {}"]
NEGATION_CONTEXTS = ["{} receipts", "it was {} refunded", "{} at all", "{} anyone"]


def combine_clause(kind, values, contexts):
    return st.tuples(st.just(kind), values, st.sampled_from(contexts))


CLAUSES = st.lists(
    combine_clause("name", NAMES, VALUE_CONTEXTS)
    | combine_clause("identifier", IDENTIFIERS, VALUE_CONTEXTS)
    | combine_clause("date", DATES, DATE_CONTEXTS)
    | combine_clause("negation", NEGATIONS, NEGATION_CONTEXTS),
    min_size=1,
    unique_by=lambda clause: clause[0],
)


@settings(max_examples=3000, deadline=None, derandomize=True)
@given(CLAUSES, st.sampled_from([". ", ", ", "; ", "\n", "? "]), st.sampled_from(["", NARRATIVE]))
def test_every_name_identifier_date_and_negation_is_searched_or_reported(clauses, joint, opening):
    question = opening + joint.join(context.format(value) for _, value, context in clauses)
    query = parse_text(f"Mule accounts received checks.\n\n{question}")
    parts = [part for each in query.subjects for part in each.list_parts() + each.list_exclusions()]
    notices = " ".join(notice.text for notice in query.not_searched)
    searched = " ".join([query.pattern, *(part.value for part in parts)])
    has_birth_date = any(part.kind == "birth_date" for part in parts)
    for kind, value, _ in clauses:
        if kind == "date":
            assert value in notices or query.since or query.until or has_birth_date
        elif kind == "negation":
            has_exclusion = any(subject.exclusions for subject in query.subjects)
            is_applied = query.negated_terms and not query.is_ranking_only
            assert re.search(rf"\b{value}\b", notices) or is_applied or has_exclusion
        else:
            words = set(re.findall(r"\w+", f"{searched} {notices}".lower()))
            assert set(re.findall(r"\w+", value.lower())) <= words or (
                f"DOB {value}" in question and has_birth_date
            )


FRAGMENTS = sorted({word for text, _ in read_questions("questions.txt") for word in text.split()})


@settings(max_examples=3000, deadline=None, derandomize=True)
@given(st.lists(st.sampled_from(FRAGMENTS) | st.text(max_size=4), max_size=60).map(" ".join))
def test_any_text_is_refused_or_gives_a_query_that_is_sent_unchanged(text):
    query = None
    with suppress(RefusalError):
        query = parse_text(text)
    assert query is None or prepare_query(query) == query


NARRATIVES = [each.text for each in read_case_narratives("case_narratives_stories.txt")]
INSERTIONS = st.sampled_from(["&", "-", "'s", ":", "\n", "(", "/", ", ", ".", '"', "7", "@", " + "])


@settings(max_examples=1000, deadline=None, derandomize=True)
@given(
    st.sampled_from(NARRATIVES),
    st.sampled_from([str, str.lower, str.upper]),
    st.lists(st.tuples(st.integers(0, 400), INSERTIONS), max_size=12),
)
def test_narrative_with_stray_punctuation_is_answered(text, set_case, insertions):
    for offset, insertion in insertions:
        text = text[:offset] + insertion + text[offset:]
    query = parse_text(set_case(text))
    assert prepare_query(query) == query
