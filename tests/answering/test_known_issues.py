"""Answers that are still wrong. The journal has a file for each."""

import pytest

from fedanswer import Query, Subject
from tests.answering.support import ask_question, get_grades, grade_record

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_record_that_lacks_a_word_of_an_english_pattern_is_no_full_match():
    record = "A courier cashed a forged gift voucher."
    assert grade_record(record, "courier cashed forged gift voucher abroad") != "match"


def test_short_passages_do_not_hide_a_record_that_lacks_two_words():
    question = "online mobile check washing"
    holder = "The branch reviewed routine paperwork. " * 20 + "We confirmed check washing."
    texts = [holder, *["The check was paid.", "A mobile deposit.", "It is online."] * 100]
    if not get_grades(ask_question([texts], question)):
        pytest.fail("the record is not listed even without the short passages")
    answer = ask_question([[*texts, *["Washing."] * 3]], question)
    assert answer.matches or answer.not_searched or answer.has_next_page


def test_many_scattered_passages_do_not_hide_a_record_that_lacks_one_word():
    filler = "The branch reviewed routine paperwork. "
    texts = [f"{filler * 20}We confirmed check washing.", *["Washing."] * 3]
    texts += [f"Washing machine bought. {filler * 15}Paid by check."] * 300
    texts += ["The check was paid.", "A mobile deposit.", "Open."] * 100
    answer = ask_question([texts], "mobile check washing")
    assert answer.matches or answer.not_searched or answer.has_next_page


def test_unlabelled_last_four_digits_find_a_card_or_have_a_notice():
    answer = ask_question([["The mule used card 4539 1488 0343 6467."]], "****6467")
    assert answer.matches or answer.not_searched


def test_two_misspelled_words_around_another_are_no_possible_match():
    query = Query(subjects=[Subject(name="dabix vobix")])
    assert grade_record("Paid dagix charity vobex today.", query) is None
