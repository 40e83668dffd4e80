"""Answers that are still wrong. The journal has a file for each."""

import json
from pathlib import Path

import pytest

from benchmarks import quality
from tests.answering.support import grade_record
from tests.query.support import parse_text

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_record_that_lacks_a_word_of_an_english_pattern_is_no_full_match():
    record = "A courier cashed a forged gift voucher."
    assert grade_record(record, "courier cashed forged gift voucher abroad") != "match"


def test_party_of_a_narrative_is_searched_or_listed():
    path = Path(quality.__file__).with_name("data") / "unseen" / "narratives.json"
    (text,) = [each["text"] for each in json.loads(path.read_text()) if "Karadag" in each["text"]]
    query = parse_text(text)
    texts = [*(each.label for each in query.subjects), *(each.text for each in query.not_searched)]
    assert any("Karadag" in each for each in texts)
