"""Answers that are still wrong. The journal has a file for each."""

import pytest

from tests.answering.support import grade_record

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_record_that_lacks_a_word_of_the_pattern_is_no_full_match():
    record = "A recruiter on panez and kenadiv asked for a deposit."
    question = "Which members have seen a recruiter on panez and kenadiv with a deposit puppy?"
    assert grade_record(record, question) != "match"
