import pytest

from fedanswer.member.text.planning import plan_any_question, plan_question


@pytest.mark.parametrize(
    "template",
    [
        "Could you check your files for {}?",
        "Please check whether other institutions have records describing {}. Thanks!",
        "Have any of your customers been hit by {}?",
        "Which other members have seen this mule pattern: {}?",
        "Which other members have seen this mule account pattern: {}?",
        "Find customers who lost money to {}.",
        "Show me case notes or call transcripts about {}.",
        "Our fraud team is tracking {}. Is that happening at your bank too?",
        "Hi all, hoping you can help. We are seeing {}. Please let me know if this rings a bell.",
        "Seeing an increase in {} at our branches.",
        "Which members have observed suspicious activity consistent with {}?",
    ],
)
def test_frame_adds_no_term(template):
    question = template.format("stolen cars shipped in containers")
    assert plan_question(question).words == ("stolen", "cars", "shipped", "containers")
    assert plan_question(question) == plan_any_question(question)


@pytest.mark.parametrize(
    ("description", "expected_words"),
    [
        ("check washing", ("check", "washing")),
        ("a check that was washed", ("check", "washed")),
        ("money mules", ("money", "mules")),
        ("deposits at several branches", ("deposits", "several", "branches")),
        ("a caller posing as the bank", ("caller", "posing", "bank")),
        ("suspicious calls to customers", ("suspicious", "calls", "customers")),
    ],
)
def test_frame_words_count_inside_a_description(description, expected_words):
    assert plan_question(f"Who has seen {description}?").words == expected_words


@pytest.mark.parametrize(
    ("description", "expected_words"),
    [
        ("this Zelle scam: fake refunds", ("zelle", "scam", "fake", "refunds")),
        ("this check fraud: mail theft", ("check", "fraud", "mail", "theft")),
        ("check or wire fraud", ("check", "wire", "fraud")),
        ("lost and stolen cards", ("lost", "stolen", "cards")),
    ],
)
def test_frame_keeps_a_named_scheme_and_a_first_conjunct(description, expected_words):
    question = f"Has anyone seen {description}?"
    assert plan_question(question).words == expected_words
    assert plan_question(question) == plan_any_question(question)
