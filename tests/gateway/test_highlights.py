import pytest

from fedanswer.member.gateway.highlights import find_highlights, split_excerpt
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


def test_segments_separate_subjects_from_identifiers_to_ask_next():
    excerpt = "🙂 Leni Marchetti wired $1,250,000 on 2026-03-01 to acct 5501288170, card **** 1111."
    segments = split_excerpt(excerpt, parse_question("Has Lena Marchetti wired money?"), ["Leni"])
    assert "".join(segment.text for segment in segments) == excerpt
    assert [(each.text, each.role, each.kind) for each in segments if each.role != "text"] == [
        ("Leni Marchetti", "subject", None),
        ("5501288170", "identifier", "account"),
    ]
