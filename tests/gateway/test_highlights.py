import pytest

from fedanswer.member.gateway.highlights import find_highlights
from fedanswer.member.query import parse_question


@pytest.mark.parametrize(
    ("question", "excerpt", "expected"),
    [
        ("4155550134", "He called (415) 555-0134 twice.", ["(415) 555-0134"]),
        ("account 773100459921", "Paid 7731 0045 9921 3 times.", ["7731 0045 9921"]),
        ("account 773100459921", "Paid 773100459922.", []),
        ("4155550134", "Call +1 415 555 0134.", ["+1 415 555 0134"]),
        ("Who has seen Jose Munoz?", "\ufb01le… 🙂 José Muñoz left.", ["José Muñoz"]),
        ("Who has seen Will Banks?", "It was Will Banks again.", ["Will Banks"]),
        ("Who has seen mule recruiting?", "The mules were recruited.", ["mules", "recruited"]),
        ("jo@x.example", "From jo.b@x.example to JO@x.example.", ["JO@x.example"]),
    ],
)
def test_highlights_follow_the_analyzer(question, excerpt, expected):
    spans = find_highlights(excerpt, parse_question(question))
    assert [excerpt[start:end] for start, end in spans] == expected
