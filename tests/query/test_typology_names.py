import pytest

from tests.query.support import parse_text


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
