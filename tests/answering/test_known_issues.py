"""Answers that are still wrong. The journal has a file for each."""

import pytest

from tests.answering.support import grade_record

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_zip_code_is_not_the_end_of_an_account():
    assert grade_record("Mail goes to Tampa, FL 38170.", "account ending in 8170") is None


def test_code_with_a_word_between_two_numbers_is_joined():
    assert grade_record("The code was 20260315 IOREDHAS 247385.", "20260315IOREDHAS247385")


def test_misspelled_name_of_ordinary_lower_case_words_is_listed():
    assert grade_record("paid blue harbr trading today", "organization named Blue Harbor Trading")


def test_record_that_lacks_a_word_of_the_pattern_is_no_full_match():
    record = "A recruiter on panez and kenadiv asked for a deposit."
    question = "Which members have seen a recruiter on panez and kenadiv with a deposit puppy?"
    assert grade_record(record, question) != "match"


def test_phrase_that_is_respaced_in_two_places_is_found():
    assert grade_record("Memo: pay roll advance set up", 'memo "payroll advance setup"')
