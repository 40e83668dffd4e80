"""Answers that are still wrong. The journal has a file for each."""

import pytest

from tests.answering.support import ask_question

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_unlabelled_last_four_digits_find_a_card_or_have_a_notice():
    answer = ask_question([["The mule used card 4539 1488 0343 6467."]], "****6467")
    assert answer.matches or answer.not_searched
