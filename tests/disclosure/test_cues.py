"""The scanner's cues only save time: with every cue set, a text is disclosed the same."""

import random
import re
import struct

import msgspec
import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.member.disclosure import clauses, disclose_documents, fragments, pipeline, unquoted
from fedanswer.member.disclosure.fitting import read_examples
from fedanswer.member.text import layout, scanning

FRAGMENTS = [
    *["1", "3", "7", "15", "47", "602", "7316", "33602", "48392017", "4539148803436467", "$20.00"],
    *["4539 1488 0343 6467", "3/14/2026", "one", "two", "oh", "once", "double", "seven", "forty"],
    *["hundred", "dos", "and", "then", "left", "for", "of", "with", "is", "the", "days", "wires"],
    *["PIN", "code", "token", "password", "Your PIN?", "p/w", "user / pass", "newPin", "card", "A"],
    *["Agent", "Caller", "Speaker 2", "Ann Lee", "(12s)", "[00:12]", "10:42", "First name", "x"],
    *["Last Name", "lname", "K as in kilo", "he said that it was so " * 3, "Tulip492", "FL"],
    *["B4", "x7@mail.example", "10.20.30.40"],
]
SEPARATORS = [*[" "] * 10, *[", ", ". ", ": ", "\n"] * 2, *"=-/_()>", " ( ", " ) ", "? ", " — "]
SEPARATORS += ["", " -- ", "....", " → ", ' "', "'s "]


def create_texts(seed, text_count):
    generator = random.Random(seed)
    return [
        "".join(
            generator.choice(FRAGMENTS) + generator.choice(SEPARATORS)
            for _ in range(generator.randint(1, 12))
        )
        for _ in range(text_count)
    ]


def scan_with_all_cues(text):
    words = re.finditer(rb"\d+|[A-Za-z]+", scanning.encode_text(text))
    numerals = b"".join(struct.pack("3q", *word.span(), word[0].isalpha()) for word in words)
    return msgspec.structs.replace(scanning.scan_text(text), cues=-1, numerals=numerals)


def disclose_texts(texts):
    results = disclose_documents([Document("1", text) for text in texts])
    return [(each.text, each.masked_values, each.unquoted_spans) for each in results]


def list_differences(monkeypatch, texts, scan_text):
    actual = disclose_texts(texts)
    monkeypatch.setattr(pipeline, "scan_text", scan_text)
    pairs = zip(texts, actual, disclose_texts(texts), strict=True)
    return [text for text, first, second in pairs if first != second]


def test_cues_change_no_result(monkeypatch):
    scanning.SCANNER.load_code()
    assert list_differences(monkeypatch, create_texts(0, 3000), scan_with_all_cues) == []


def test_classifier_cues_change_no_result(monkeypatch):
    """Every sentence is then checked for running on, and every long one for fragments."""

    def list_unquoted_spans(text, sentences, privileged):
        sentences = msgspec.structs.replace(sentences, long_spans=sentences.list_spans())
        return unquoted.list_unquoted_spans(text, sentences, privileged)

    generator = random.Random(0)
    examples = read_examples()
    texts = [
        "".join(
            word.strip(".,").lower() + generator.choice([*[" "] * 800, *SEPARATORS])
            for name in generator.sample([*["customers", "general"] * 4, "restricted"], 7)
            for word in generator.choice(examples[name]).split()
        )
        for _ in range(500)
    ]
    actual = disclose_texts(texts)
    assert sum(bool(spans) for *_, spans in actual) > 20
    find_fragments = fragments.find_restricted_fragments
    monkeypatch.setattr(pipeline, "list_unquoted_spans", list_unquoted_spans)
    monkeypatch.setattr(
        clauses, "find_restricted_fragments", lambda text, each, _: find_fragments(text, each, -1)
    )
    assert actual == disclose_texts(texts)


@pytest.mark.parametrize(
    ("cue", "text"),
    [
        (layout.CARD_CUE, "5A084539148803436467"),
        (layout.SLASHED_LABEL_CUE, "p/w: falcon"),
        (layout.ASSIGNMENT_CUE, "user=ann pass=falcon"),
        (layout.NAME_FIELD_CUE, "First name: Ann; City: Reno; Last name: Lee"),
    ],
)
def test_comparison_detects_a_missing_cue(monkeypatch, cue, text):
    def scan_without_cue(text):
        scan = scanning.scan_text(text)
        return msgspec.structs.replace(scan, cues=scan.cues & ~cue)

    assert list_differences(monkeypatch, [text], scan_without_cue) == [text]
