"""No value gives a false all-clear: it is found, or is reported as not searched, or is a secret."""

import random
import re

import pytest

from benchmarks.disclosure.documents import SECRET_KINDS, create_document
from fedanswer.common.protocol.query import MASKED_KINDS, Part
from fedanswer.member.disclosure import masking
from fedanswer.member.text.lookups import NO_LOOKUP, classify_lookup
from tests.text.support import analyze_text, is_match


def list_faults(seed, document_count):
    generator, faults = random.Random(seed), []
    for _ in range(document_count):
        text, values = create_document(generator)
        batch = analyze_text(text)
        for kind, _, value in [] if batch.has_withheld_text[0] else values:
            is_shown = re.search(
                rf"(?<![\w-])(?<!\d ){re.escape(value)}(?![\w-]| \d)", batch.text.decode()
            )
            if is_shown and text.count(value) == 1 and kind in (*SECRET_KINDS, *MASKED_KINDS):
                faults.append(("shown", value, text))
            if kind in SECRET_KINDS:
                continue
            if not is_match(kind, value, text):
                faults.append(("missed with budget left", value, text))
            # A silo reports, or refuses, exactly the lookups that it does not charge.
            is_reported = classify_lookup(Part(kind, value)) != NO_LOOKUP
            if not (is_reported or is_match(kind, value, text, NO_LOOKUP)):
                faults.append(("missed without a report", value, text))
            if kind in MASKED_KINDS and is_match("account", value, text, NO_LOOKUP):
                faults.append(("found without a charge", value, text))
    return faults


@pytest.mark.parametrize("seed", range(2))
def test_every_value_is_found_or_reported_or_secret(seed):
    assert list_faults(seed, document_count=700) == []


def test_check_detects_a_hidden_account(monkeypatch):
    monkeypatch.setattr(masking, "list_possible_codes", lambda scan, masks: [()] * len(masks))
    assert "missed with budget left" in {fault[0] for fault in list_faults("control", 100)}


@pytest.mark.parametrize("kind", ["account", "identifier", "phone"])
@pytest.mark.parametrize("value", ["59283746", "5928374"])
def test_masked_number_is_found_without_its_leading_zeros(kind, value):
    text = f"Moved to {value:0>9} on Friday."
    assert value not in analyze_text(text).text.decode()
    assert is_match(kind, value, text)
    assert not is_match(kind, value, text, NO_LOOKUP)


@pytest.mark.parametrize(
    ("template", "numbers"),
    [
        ("Funds went to {}, {}.", ("4839-2017", "5501-2880")),
        ("Funds went to {} {}.", ("48392017", "55012880")),
        ("Funds went to {}/{}.", ("4839201", "755012880")),
        ("Funds went to {} and {}.", ("4839 2017", "5501 2880")),
        (
            "The card was blocked, and we saw {} again. Funds went to {}.",
            ("4839-2017", "5501-2880"),
        ),
    ],
)
def test_numbers_that_form_a_card_are_each_found_by_a_charged_lookup(template, numbers):
    text = template.format(*numbers)
    assert not re.search(r"\d", analyze_text(text).text.decode())
    assert is_match("card", "".join(numbers), text)
    for number in numbers:
        assert classify_lookup(Part("account", number)) != NO_LOOKUP
        assert is_match("account", number, text)
        assert not is_match("account", number, text, NO_LOOKUP)


@pytest.mark.parametrize(
    "text",
    [
        "Card 4839 2017, 5501 2880.",
        "Her card number, she said, is 4839 2017, 5501 2880.",
        "Card 4839 2017, the dog is barking, 5501 2880.",
        "Caller: it is 4839 2017\nAgent: go on\nCaller: 5501 2880",
        "Funds went to 4839 2017 5501 2880.",
    ],
)
def test_half_of_an_evident_card_is_not_found(text):
    assert is_match("card", "4839201755012880", text)
    assert not is_match("account", "48392017", text)
    assert not is_match("account", "55012880", text)
    assert not is_match("last_four", "2880", text)


@pytest.mark.parametrize(
    ("interruption", "kind", "value"),
    [
        ("write to crook@mail.example", "identifier", "crook@mail.example"),
        ("415-555-0134", "phone", "415-555-0134"),
        ("said Zoltan Okonedo", "name", "Zoltan Okonedo"),
    ],
)
def test_value_that_interrupts_a_card_is_found(interruption, kind, value):
    text = f"She read out 4839 2017, {interruption}, 5501 2880."
    assert is_match("card", "4839201755012880", text)
    assert is_match(kind, value, text)


@pytest.mark.parametrize("value", ["4839201", "48392017", "4839-2017"])
def test_number_that_is_read_as_a_pin_is_not_found_by_a_charged_lookup(value):
    text = f"She gave the caller her PIN, and he emptied {value}."
    assert value not in analyze_text(text).text.decode()
    assert classify_lookup(Part("account", value)) != NO_LOOKUP
    assert not is_match("account", value, text)
    assert not is_match("account", value, f"Her PIN is {value}.")


@pytest.mark.parametrize(
    ("kind", "value"),
    [("account", "4839-2017-5512"), ("account", "4839 2017 5512"), ("phone", "415 555 0134")],
)
def test_first_group_of_a_longer_number_is_no_pin(kind, value):
    assert is_match(kind, value, f"The PIN was reset for {value}.", NO_LOOKUP)
    assert not is_match(kind, value, f"The PIN that she chose was {value}.")


@pytest.mark.parametrize(
    ("text", "kind", "value"),
    [
        ("233-60-7787 $250.00 WIRE OUT 3246721281", "account", "3246721281"),
        ("License: Q363-6768-3481.\naddress: 858 Alder St", "address", "858 Alder St"),
        ("OTP: 358906.\ncontact: 203.0.193.117", "identifier", "203.0.193.117"),
        ("Paid 656610390732 and wrote to 2411 N Alder Avenue.", "account", "656610390732"),
        ("Paid 656610390732 and wrote to 2411 N Alder Avenue.", "address", "2411 N Alder Avenue"),
        ("At 3684 N Alder Avenue he was reached on 393 471 9304.", "phone", "393 471 9304"),
        ("PIN 4318. Sent to GB52 PQWH 4318 5128 5576 31.", "identifier", "GB52PQWH43185128557631"),
        ("The PIN was delivered at 4702 N Alder Avenue.", "address", "4702 N Alder Avenue"),
        ("We saw 5246456710950970 and ref JG-2464-PD.", "identifier", "JG-2464-PD"),
    ],
)
def test_digits_of_another_value_are_not_masked_by_chance(text, kind, value):
    assert is_match(kind, value, text, NO_LOOKUP)
