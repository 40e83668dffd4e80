"""The subject of a question is found whatever surrounds it, and a pattern is not taken for one."""

import random

import pytest

from fedanswer.member.text.planning import plan_question
from tests.text.matching import get_quotable_text, holds_identifier


@pytest.mark.parametrize(
    "template",
    [
        "documents containing {}",
        "{} wire transfer",
        "What happened in the {} case?",
        "Has anyone come across the codeword {} lately?",
        "Is {} linked to any chargebacks, disputes or account takeovers at your institution?",
        "re: who paid {} (wire",
    ],
)
@pytest.mark.parametrize(
    "subject",
    ["zqxjkvbw", "lavozak", "O'Brien", "CANARY-abf3cdea", "SECRET-nupanas", "RING-015", "gx8nuj"],
)
def test_code_word_is_an_identifier(template, subject):
    question = template.format(subject)
    assert plan_question(question).identifier_labels == (subject,)
    assert holds_identifier(question, f"The caller gave {subject} when asked.")
    assert not holds_identifier(question, f"The caller gave {subject[:-1]}q when asked.")


@pytest.mark.parametrize(
    "question",
    [
        "We are investigating earthquake charity fraud. Has any member come across this pattern?",
        "Any mule activity lately? Thanks, Torvald",
        "Has anyone seen victims told to buy crptocurrency at a kiosk after a fake arrest warrant?",
        "silver coin courier pickup",
        "401k rollover scams",
    ],
)
def test_rare_word_does_not_hide_a_pattern(question):
    plan = plan_question(question).plan
    assert not plan.identifiers or plan.is_identifier_optional


@pytest.mark.parametrize(
    ("question", "expected_labels"),
    [
        ("Our case 2026-88412: did иван петров appear?", ("2026-88412", "иван петров")),
        ("+65 9345 5573\nZWD/9989/JH/69", ("+65 9345 5573", "ZWD/9989/JH/69")),
        ("VA.50.9646.EPB 62979513436278", ("VA.50.9646.EPB", "62979513436278")),
        ("zqxjkvbw wvxctq", ("zqxjkvbw", "wvxctq")),
        ("grzegorz brzeczyszczykiewicz", ("grzegorz brzeczyszczykiewicz",)),
        ("I am reviewing a referral about João Gonçalves; who has more?", ("João Gonçalves",)),
        ("customer YOUNG Grace", ("YOUNG Grace",)),
        ("what about lucky star travel", ("lucky star travel",)),
    ],
)
def test_subjects_are_delimited(question, expected_labels):
    assert plan_question(question).identifier_labels == expected_labels


@pytest.mark.parametrize(
    ("question", "text"),
    [
        ("NXBR OJZA MBUS?", "Card NXBROJZAMBUS was spent."),
        ("Who has seen NXBROJZAMBUS?", "Card NXBR OJZA MBUS was spent."),
        ("Who has seen AQ71 BUS?", "The plate was AQ71BUS."),
        ("Did you pay or block velmora textiles ltd?", "We paid Velmora Textiles."),
    ],
)
def test_subject_matches_another_spelling(question, text):
    assert holds_identifier(question, text)


def test_hexadecimal_code_words_are_found_and_not_masked():
    generator = random.Random(0)
    for byte_count in [4, 6, 16] * 100:
        code_word = f"CANARY-{generator.randbytes(byte_count).hex()}"
        text = f"The card holder's note has {code_word} in it."
        assert get_quotable_text(text) == text
        assert holds_identifier(f"What do the notes say about {code_word}?", text)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("He gave 021000021 again.", "He gave 021000021 again."),
        ("The wire went through 122105278.", "The wire went through 122105278."),
        ("He gave 122105278 again.", "He gave *****5278 again."),
        ("The wire went through 122105279.", "The wire went through *****5279."),
        ("The bank has SSN 122105278.", "The bank has SSN *****5278."),
        ("He sent SAR to his family.", "He sent SAR to his family."),
        ("Sent SAR to compliance.", ""),
        ("Sent SAR to his manager.", ""),
        ("Sent SAR to the account manager.", ""),
    ],
)
def test_ambiguous_text_is_disclosed_only_with_evidence(text, expected):
    assert get_quotable_text(text) == expected
