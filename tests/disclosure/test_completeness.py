"""No value gives a false all-clear: it is found, or is reported as not searched, or is a secret."""

import random
import re

import pytest

from benchmarks.disclosure.documents import SECRET_KINDS, create_document
from fedanswer.common.protocol.query import MASKED_KINDS, Part
from fedanswer.member.disclosure import pipeline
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
    monkeypatch.setattr(pipeline, "list_possible_codes", lambda scan, masks: [()] * len(masks))
    assert {fault[0] for fault in list_faults("control", 100)} == {"missed with budget left"}


@pytest.mark.parametrize("kind", ["account", "identifier", "phone"])
@pytest.mark.parametrize("value", ["59283746", "5928374"])
def test_masked_number_is_found_without_its_leading_zeros(kind, value):
    text = f"Moved to {value:0>9} on Friday."
    assert value not in analyze_text(text).text.decode()
    assert is_match(kind, value, text)
    assert not is_match(kind, value, text, NO_LOOKUP)
