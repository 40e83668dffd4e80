"""Answers that are still wrong. The journal has a file for each."""

import pytest

from tests.answering.support import grade_record

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_record_that_lacks_a_word_of_an_english_pattern_is_no_full_match():
    record = "A courier cashed a forged gift voucher."
    assert grade_record(record, "courier cashed forged gift voucher abroad") != "match"
