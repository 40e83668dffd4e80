"""Facts that stay searchable beside restricted sentences and unrelated numbers."""

import pytest

from fedanswer.member.disclosure import disclose_text
from tests.disclosure.support import disclose_recognized

RESTRICTED = "Our lawyer received a subpoena. "


@pytest.mark.parametrize(
    "text",
    [
        "We spoke to Virginia Smith, DOB 1953-05-02.",
        "An alert (ZQ-6442-GJ-440) was raised by monitoring.",
        "An alert (ZQ/1938/GC/421) was raised by monitoring.",
        "Our analyst flagged device DV883F302281 as part of a mule network. See 2091 ( 2010 ).",
        "Her card bought 2022 seats in 2022 from NOTARY.829465@MAIL.EXAMPLE.",
        "He wrote from +44 20 7919 0970 about the last 2001 shipments.",
        "She lost her card. The caller used +44 (0)20 7919 0970.",
        "She lost her card. The caller used 00234 808 339 0071.",
        "Three clients report robocalls leaving 1.888.555.0119 as the return number.",
    ],
)
def test_name_or_identifier_is_neither_a_topic_nor_part_of_a_card(text):
    assert disclose_recognized(text).text == text


@pytest.mark.parametrize(
    "text",
    [
        "Virginia Smith filed the SAR.",
        "It went to subpoena.desk@bank.example.",
        "Virginia Smith of the FBI asked us to keep the account open.",
    ],
)
def test_topic_beside_a_name_or_mailbox_is_withheld(text):
    assert disclose_text(text).text == ""


@pytest.mark.parametrize(
    "sentence",
    [
        "A victim reported customer Ann Lee after losing her savings.",
        "Several nurses paid for a yacht listed on an auction site; the supposed seller vanished.",
        "Someone posing as a chaplain asked for a wire with a blank memo.",
    ],
)
def test_event_with_a_new_subject_is_no_back_reference(sentence):
    assert disclose_text(RESTRICTED + sentence).text == sentence


@pytest.mark.parametrize(
    ("restricted", "sentence", "is_kept"),
    [
        (RESTRICTED, "The casino memo shows a wire to Ann Lee.", True),
        (RESTRICTED, "The victim filed a police report on Ann Lee.", True),
        ("We filed a SAR. ", "The mule bought a money order for Ann Lee.", True),
        ("We filed a SAR. ", "The victim got a letter from Ann Lee.", True),
        (RESTRICTED, "The memo shows a wire to Ann Lee.", False),
        (RESTRICTED, "The casino request shows a wire to Ann Lee.", False),
        (RESTRICTED, "The cover memo lists a wire to Ann Lee.", False),
        ("A subpoena came with a memo. ", "The casino memo shows a wire to Ann Lee.", False),
        ("We filed a SAR on the casino. ", "The casino memo shows a wire to Ann Lee.", False),
        ("We filed a SAR. ", "The casino report shows a wire to Ann Lee.", False),
        ("We filed a SAR. ", "A second report shows a wire to Ann Lee.", False),
    ],
)
def test_later_document_is_withheld_only_if_it_may_be_the_restricted_one(
    restricted, sentence, is_kept
):
    event = "The customer deposited cash on Monday."
    expected_text = f"{event} {sentence}" if is_kept else event
    assert disclose_text(f"{restricted}{event} {sentence}").text == expected_text


@pytest.mark.parametrize(
    "sentence",
    [
        "Several victims are named in it.",
        "A copy lists the victims and the fake invoices.",
        "Another letter covers the fake invoices.",
        "An agent wants records of the scam by Friday, he said.",
    ],
)
def test_reference_with_an_indefinite_subject_is_withheld(sentence):
    assert disclose_text(RESTRICTED + sentence).text == ""


def test_sentence_after_a_final_initialism_is_separate():
    text = "The subpoena cites 18 U.S.C. The customer wired $900 to account 55012881."
    assert disclose_text(text).text == "The customer wired $900 to account 55012881."
