from itertools import pairwise
from typing import get_args

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.common.protocol.document import Document, DocumentType
from fedanswer.common.protocol.query import NAME_KINDS, Part, PartKind
from fedanswer.member.index import chunk_table
from fedanswer.member.index.analysis import PASSAGE_WORDS, analyze_documents
from fedanswer.member.index.kernels.analysis import MAX_SENTENCE_BYTES
from fedanswer.member.index.kernels.layout import MAX_PASSAGE_TOKENS
from fedanswer.member.text.lexicon import ABBREVIATIONS
from fedanswer.member.text.parts import list_phrases
from fedanswer.member.text.terms import hash_word
from fedanswer.member.text.values import find_values
from tests.text.support import analyze_text, get_sentence_terms, get_sentences, is_match

FRAGMENTS = [
    *" \n\t.,;:!?-/@+$#&*'()[]_%=",
    *"\u00a0\u3002\u2029\u200b\u0301\x00\u0130\u017f\u00b2\ufdfa\u0663🙂王é€",
    *(" ", " ", " ", ". ", ", ", "\n\n", " dot ", " at ", " and ", "[.]", "http://", ".com", "x"),
    *("0", "12", "415", "4111", "123456789", "2026", "9,500", "GB82", "A", "one ", "k", "USD"),
    *("SAR", "SSN ", "card ", "no ", "Jose ", " Main St", "DOB ", "May ", "acct ", "ending ", "::"),
    *("twenty ", "hundred ", "double ", "?url=http:", "1.2.3.4", "routing ", " million", "0x"),
]
texts = st.lists(st.sampled_from(FRAGMENTS) | st.text(max_size=3), max_size=30).map("".join)


def has_word(text, word):
    return hash_word(word) in analyze_text(text).terms.tolist()


def test_offsets_stay_exact_after_non_ascii_text_and_masking():
    batch = analyze_text("José 🙂 used 4111\u20141111 1111 1111. It was a mule. 王 paid $250.")
    expected = ["José 🙂 used ****\u2014**** **** 1111. ", "It was a mule. ", "王 paid $250.\n"]
    assert get_sentences(batch) == expected
    sentence_terms = get_sentence_terms(batch)
    assert [hash_word("Mules") in terms for terms in sentence_terms] == [False, True, False]
    assert [hash_word("250") in terms for terms in sentence_terms] == [False, False, True]


def test_title_is_the_first_sentence():
    assert get_sentences(analyze_text("Cash came in.", "Kiting")) == ["Kiting\n", "Cash came in.\n"]


def test_document_type_has_no_effect():
    text = "Acct 48392017 paid Jo Roe. We filed a SAR. SSN 536-22-8174."
    batches = [
        analyze_documents([Document("1", text, name, "Mule")]) for name in get_args(DocumentType)
    ]
    assert len({(batch.text, batch.terms.tobytes()) for batch in batches}) == 1


def test_withheld_text_yields_no_term_or_passage():
    kept, withheld = "Cash came in.", "We filed a SAR on Jo Roe, account 48392017."
    assert analyze_text(f"{kept} {withheld}").terms.tolist() == analyze_text(kept).terms.tolist()
    assert len(analyze_text(withheld).passage_documents) == 0


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("Her car was stolen.", "vehicles theft"),
        ("JOSÉ's e-mail", "jose email mail"),
        ("A likely BEC.", "bec business email compromise"),
        ("Two ATOs/BECs", "account takeover compromised"),
        ("Business e-mail compromise", " ".join(ABBREVIATIONS["bec"])),
        ("An account take over", " ".join(ABBREVIATIONS["ato"])),
        ("Paid by MoneyGram", "moneygram money gram"),
        ("Paid by money gram", "moneygram money gram"),
        ("Just under $10,000.00 from a 401k", "10000 $10,000 401k"),
        ("客户报告了诈骗", "诈骗"),
    ],
)
def test_pattern_words_are_found(text, words):
    assert [word for word in words.split() if not has_word(text, word)] == []


@pytest.mark.parametrize(
    ("text", "is_expected"),
    [
        ("This was not check washing.", True),
        ("We found no evidence that this is check washing.", True),
        ("It doesn\u2019t look like washing.", True),
        ("Check washing was ruled out.", True),
        ("We ruled out check washing.", True),
        ("Check washing was not confirmed.", True),
        ("The washing claim is unfounded.", True),
        ("Check washing cannot be ruled out.", False),
        ("This was not kiting but check washing.", False),
        ("She did not sign, washing is likely.", False),
        ("Check washing with no loss.", False),
        ("Account no 48392017 shows washing.", False),
    ],
)
def test_negation_scope(text, is_expected):
    batch = analyze_text(text)
    position = batch.terms.tolist().index(hash_word("washing"))
    assert batch.sentence_negations[0] >> position & 1 == is_expected


def test_long_transcript_is_divided_into_balanced_passages():
    batch = analyze_text("The caller asked about it. " * 1000)
    word_counts = [5 * (end - start) for start, end in pairwise(batch.passage_sentence_offsets)]
    assert sum(word_counts) == 5000
    assert PASSAGE_WORDS * 0.9 <= min(word_counts) <= max(word_counts) <= PASSAGE_WORDS


@pytest.mark.parametrize("word_count", range(70, 105, 2))
def test_oversized_sentence_keeps_negation_identifier_and_name_whole(word_count):
    negation = "no evidence that this is a mule account"
    text = f"{'word ' * word_count}{negation} so call 415 555 0134 for jose munoz{' word' * 100}"
    sentences = get_sentences(analyze_text(text))
    assert "".join(sentences) == f"{text}\n"
    for expected in (negation, "415 555 0134", "jose munoz"):
        assert any(expected in sentence for sentence in sentences)
    assert is_match("phone", "4155550134", text)


@pytest.mark.parametrize(
    "unit", ["a", "王", "1 ", "1-", "a.", "a@", "1 22 ", "x dot ", "123456-", "a.co/", "1a/"]
)
def test_repetitive_text_yields_bounded_sentences(unit):
    batch = analyze_text(f"Start {unit * 5000} end")
    assert max(len(sentence.encode()) for sentence in get_sentences(batch)) <= MAX_SENTENCE_BYTES
    assert max(map(len, get_sentence_terms(batch))) <= MAX_PASSAGE_TOKENS


@settings(max_examples=300, deadline=None)
@given(st.lists(st.tuples(texts, texts), max_size=4))
def test_document_analysis_is_independent_of_its_batch(pairs):
    documents = [Document(id="1", text=text, title=title) for text, title in pairs]
    batch = analyze_documents(documents)
    singles = [analyze_documents([document]) for document in documents]
    for get_column in (get_sentences, get_sentence_terms, lambda b: b.sentence_negations.tolist()):
        assert get_column(batch) == [item for single in singles for item in get_column(single)]
    expected = [index for index, single in enumerate(singles) for _ in single.passage_documents]
    assert batch.passage_documents.tolist() == expected
    assert batch.terms.all()


@settings(max_examples=1000, deadline=None)
@given(st.sampled_from(sorted(set(get_args(PartKind)) - NAME_KINDS)), texts)
def test_any_text_has_disjoint_values_and_valid_phrases(kind, text):
    offsets = [offset for value in find_values(text) for offset in (value.start, value.end)]
    assert offsets == sorted(offsets)
    phrases = list_phrases(Part(kind, text))
    assert all(phrase and 0 < min(phrase) <= max(phrase) < 1 << 63 for phrase in phrases)


def test_terms_are_unchanged_by_table_growth_and_eviction(monkeypatch):
    monkeypatch.setattr(chunk_table, "MAX_ENTRIES", 10_000)
    letters = str.maketrans("0123456789", "bcdfghjkmp")
    words = [f"w{index:05}{'x' * (index % 13)}".translate(letters) for index in range(12_000)]
    for count in (3_000, 3_000, 12_000, 12_000):
        batch = analyze_documents([Document("1", ", ".join(words[:count]))])
        expected = dict.fromkeys(map(hash_word, words[:count]))
        assert [term for term in batch.terms.tolist() if term in expected] == list(expected)
