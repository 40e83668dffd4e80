from datetime import date

import pytest

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import NotSearched, Part, Query, Subject, validate_query
from tests.support import expect_error

ACCOUNT = Subject(identifiers=["5501288170"])


@pytest.mark.parametrize(
    ("fields", "code"),
    [
        ({}, "invalid_question"),
        ({"pattern": "mule", "is_ranking_only": True}, "invalid_question"),
        ({"pattern": "mule mule"}, "invalid_question"),
        ({"pattern": " ".join(map(str, range(33)))}, "invalid_question"),
        ({"pattern": "x" * 65}, "invalid_question"),
        ({"pattern": "mule", "negated_terms": ["invoice"]}, "invalid_question"),
        (
            {"pattern": "mule", "since": date(2026, 2, 1), "until": date(2026, 1, 1)},
            "invalid_question",
        ),
        ({"pattern": "mule", "question": "x" * 30_001}, "question_too_long"),
        ({"subjects": [ACCOUNT] * 65}, "too_many_identifiers"),
        ({"subjects": [Subject(birth_date=date(1984, 2, 7))]}, "invalid_question"),
        (
            {"subjects": [Subject(identifiers=[Part("routing_number", "123456780")])]},
            "invalid_question",
        ),
        ({"subjects": [Subject(identifiers=["5501288170"] * 9)]}, "invalid_question"),
        ({"subjects": [Subject(name=" ")]}, "invalid_question"),
        ({"subjects": [Subject(name="Lena" + " " * 512)]}, "invalid_question"),
    ],
)
def test_invalid_query_is_refused(fields, code):
    with expect_error(code):
        validate_query(Query(**fields))


def test_plan_depends_on_neither_word_order_nor_unsearched_text():
    first = Query(subjects=[ACCOUNT], pattern="wire invoice altered")
    second = Query(
        subjects=[ACCOUNT],
        pattern="altered wire invoice",
        negated_terms=["invoice"],
        not_searched=[NotSearched("Ana Ruiz", "She is a victim.")],
        question="Ana Ruiz sent an altered wire with no invoice to 5501288170.",
    )
    validate_query(second)
    assert encode_message(create_plan(first)) == encode_message(create_plan(second))
