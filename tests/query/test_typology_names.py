import pytest

from fedanswer import Query, parse_question
from fedanswer.member.query import prepare_query
from tests.query.support import NARRATIVE, parse_text


@pytest.mark.parametrize(
    "question", ["Sextortion", "Smishing", "Sim Swap", "Cash flipping", "Has anyone seen magecart?"]
)
def test_name_of_a_typology_is_a_pattern_and_no_subject(question):
    query = parse_text(question)
    assert not query.subjects
    assert question.rstrip("?").split()[-1].lower() in query.pattern


@pytest.mark.parametrize(
    ("question", "expected_name"),
    [("Has anyone seen John Kite?", "John Kite"), ("A company named Storm Chaser", "Storm Chaser")],
)
def test_party_that_resembles_a_typology_is_a_subject(question, expected_name):
    assert [subject.name for subject in parse_text(question).subjects] == [expected_name]


@pytest.mark.parametrize("opening", ["", NARRATIVE])
@pytest.mark.parametrize("name", ["Ponzi", "Kite", "Storm Chaser", "Little", "Sellers"])
@pytest.mark.parametrize(
    "mention", ["Our customer {}", "The victim, {},", "{}, our member,", "Our teller Mrs. {}"]
)
def test_withheld_name_that_is_also_a_word_is_not_sent(opening, name, mention):
    text = f"{opening}{mention.format(name)} reported that checks were stolen from the mail."
    for query in (parse_question(text, default_select="none"), prepare_query(Query(pattern=text))):
        assert not query.subjects
        assert set(name.lower().split()).isdisjoint(query.pattern.split())
        assert name in [notice.text for notice in query.not_searched]


@pytest.mark.parametrize(
    ("question", "is_sent"),
    [
        ("our customer ponzi reported stolen checks", False),
        ("Our customer reported a Ponzi scheme.", True),
        ("Our customer's Ponzi losses were wired abroad.", True),
    ],
)
def test_position_tells_a_customers_name_from_a_typology(question, is_sent):
    assert ("ponzi" in parse_question(question, default_select="none").pattern.split()) == is_sent


@pytest.mark.parametrize(
    ("question", "expected_term"),
    [
        ("Victim: Romance Scam", "romance"),
        ("Elderly Victim Romance Scam", "romance"),
        ("our customer wire instructions were altered", "wire"),
        ("Our customer Zelle transfers are being reversed", "zelle"),
        ("Our customer, BEC victim, wired funds abroad", "compromise"),
    ],
)
def test_description_after_a_withheld_role_is_searched(question, expected_term):
    assert expected_term in parse_text(question, "none").pattern.split()
