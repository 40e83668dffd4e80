import pytest

from tests.answering.support import ROUTINE_NOTE, ask_question


@pytest.mark.parametrize(
    ("question", "record", "is_expected"),
    [
        ("Who has seen vehicle theft?", "Her car was stolen.", True),
        ("Any fake attorneys?", "The lawyer proved bogus.", True),
        ("Any fake attorneys?", "The plumber proved honest.", False),
        ("Who has seen Apex Auto Rental LLC?", "We paid Apex Auto Rental LLC.", True),
        ("Who has seen Apex Auto Rental LLC?", "We paid Apex Car Rental LLC.", False),
    ],
)
def test_synonyms_match_in_a_pattern_and_not_in_a_name(question, record, is_expected):
    assert ("bank-1" in ask_question([[ROUTINE_NOTE], [record]], question).silos) == is_expected
