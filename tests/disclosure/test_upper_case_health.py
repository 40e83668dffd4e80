"""A health condition in a text whose only person is a name in upper case."""

from fedanswer.member.disclosure import find_redactions


def test_condition_after_a_name_in_upper_case_is_masked():
    redactions = find_redactions("JOHN SMITH IS HIV POSITIVE")
    assert [redaction.rule for redaction in redactions] == ["health_condition"]
