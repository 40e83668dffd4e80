import random
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.search import PASSAGE_TEXT_BYTES, pack_plans
from fedanswer.member.text import dictionary, gazetteer, lexicon, vocabulary
from fedanswer.member.text.analysis import PASSAGE_WORDS, SentenceFlag, analyze_documents
from fedanswer.member.text.chunk_cache import ChunkCache
from fedanswer.member.text.plain_questions import read_plain_question
from fedanswer.member.text.planning import KEYWORD_BYTES_PER_TERM, plan_any_question, plan_question
from fedanswer.member.text.records import analyze_chunk, tokenize_chunk
from fedanswer.member.text.terms import hash_word
from tests.text.matching import analyze_text, get_sentence_terms, get_sentences, holds_identifier

FRAGMENTS = [
    *" \n\t.,;:!?-/@+$#&*'()[]_",
    *"\u00a0\u3002\u2029\u200b\u0301\ud800\x00\u0130\u017f\u00b2\ufdfa🙂王é",
    *(" ", " ", " ", ". ", ", ", "\n\n", " dot ", " at ", " and ", "[.]", "http://", ".com", "x"),
    *("0", "12", "415", "4111", "123456789", "2026", "9,500", "GB82", "A", "one ", "k", "USD"),
    *("SAR", "filed ", "SSN ", "card ", "no ", "Jose ", "Munoz", " LLC", " Trading", "de ", "Mr. "),
    *("since ", "May ", "seen ", "the ", "will ", "banks ", " co", "named "),
]
LISTED_WORDS = sorted(
    dictionary.GENERAL_WORDS.union(
        dictionary.FRAUD_WORDS,
        gazetteer.SURNAMES,
        gazetteer.WELL_KNOWN_WORDS,
        lexicon.SENTENCE_OPENERS,
        vocabulary.IDENTIFIER_LABELS,
        vocabulary.OTHER_ROLES,
    )
)
texts = st.lists(st.sampled_from(FRAGMENTS) | st.text(max_size=3), max_size=30).map("".join)


@pytest.mark.parametrize(
    "sentences",
    [
        ["Mr. J. Roe of Acme Inc. paid $9.50 on Jan. 5. ", "Why? ", '"No idea." ', "Closed."],
        ["It went to Acme Inc. ", "The bank froze it."],
        ["called customer. ", "no answer."],
        ["We found no\nevidence that Jose\nMunoz is a mule."],
        ["Agent: hello\n", "Caller: I lost my card\n\n", "later she called back"],
        ["Findings:\n", "- cash in\n", "- wires out"],
        ["客户报告了诈骗。", "账户已关闭。"],
        ["The same sentence. ", "The same sentence."],
        ["We found no evidence that this is a mule account"],
    ],
)
def test_sentence_boundaries(sentences):
    assert get_sentences(analyze_text("".join(sentences))) == sentences


def test_offsets_stay_exact_after_non_ascii_text_and_masking():
    batch = analyze_text("José 🙂 used 4111 1111 1111 1111. It was a mule. It was a mule.")
    expected = ["José 🙂 used **** **** **** 1111. ", "It was a mule. ", "It was a mule."]
    assert get_sentences(batch) == expected
    assert get_sentence_terms(batch)[1:] == [(hash_word("Mules"),)] * 2


def test_title_is_searchable_but_unquotable():
    batch = analyze_text("Cash came in.", title="Kiting")
    assert get_sentence_terms(batch)[0] == (hash_word("kiting"),)
    assert (batch.sentence_flags & SentenceFlag.UNQUOTABLE).tolist() == [2, 0]
    assert batch.sentence_flags[1] == SentenceFlag.DISCONTINUOUS


def test_long_transcript_is_divided_into_balanced_passages():
    batch = analyze_text("The caller asked about it. " * 1000)
    word_counts = [5 * (end - start) for start, end in pairwise(batch.passage_sentence_offsets)]
    assert sum(word_counts) == 5000
    assert PASSAGE_WORDS * 0.9 <= min(word_counts) <= max(word_counts) <= PASSAGE_WORDS


@pytest.mark.parametrize("word_count", range(110, 145, 2))
def test_oversized_sentence_keeps_negation_identifier_and_name_whole(word_count):
    negation = "no evidence that this is a mule account"
    text = f"{'word ' * word_count}{negation} so call 415 555 0134 for jose munoz {'word ' * 100}"
    sentences = get_sentences(analyze_text(text))
    assert "".join(sentences) == text
    assert any(negation in sentence for sentence in sentences)
    assert holds_identifier("4155550134", text)
    assert holds_identifier("jose munoz", text)


@pytest.mark.parametrize("unit", ["a", "王", "1 ", "1-", "a.", "a@", "\u3000", "SAR 5 ", "x dot "])
def test_repetitive_text_yields_bounded_sentences(unit):
    sentences = get_sentences(analyze_text(f"Start {unit * 5000} end"))
    assert 0 < max(len(sentence.encode()) for sentence in sentences) <= PASSAGE_TEXT_BYTES


@settings(max_examples=300, deadline=None)
@given(st.lists(st.tuples(texts, texts), max_size=4))
def test_document_analysis_is_independent_of_its_batch(pairs):
    documents = [Document(id="1", text=text, title=title) for text, title in pairs]
    batch = analyze_documents(documents)
    singles = [analyze_documents([document]) for document in documents]
    assert get_sentences(batch) == [item for one in singles for item in get_sentences(one)]
    assert get_sentence_terms(batch) == [
        item for one in singles for item in get_sentence_terms(one)
    ]
    expected = [index for index, one in enumerate(singles) for _ in one.passage_documents]
    assert batch.passage_documents.tolist() == expected
    assert batch.terms.all()


@settings(max_examples=1000, deadline=None)
@given(texts)
@example("Æ[.]  de ")  # The key of a one-letter token has two letters.
def test_any_question_is_planned_or_refused(question):
    try:
        plan = plan_question(question).plan
    except RefusalError as error:
        assert error.code == "invalid_question"
    else:
        assert pack_plans([plan], top_k=3)[1]["terms"].any()
        assert all(phrases and all(phrases) for phrases in plan.identifiers)
        assert len(plan.keywords.encode()) <= KEYWORD_BYTES_PER_TERM * plan.term_capacity


@settings(max_examples=500, deadline=None)
@given(
    st.from_regex(r"[A-Z]?[a-z]{4,17}|[0-9]{1,20}|[0-9]{1,6}(-[0-9]{1,6}){1,4}", fullmatch=True)
    | st.from_regex(r"\$[0-9]{1,3}(,[0-9]{3})?\.[0-9]{2}", fullmatch=True)
    | st.sampled_from(LISTED_WORDS)
    | st.sampled_from(LISTED_WORDS).map(str.title)
    | st.sampled_from(["never", "three", "approx", "filed", "social", "because", "facade"]),
    st.sampled_from(["", ".", ","]),
)
def test_direct_chunk_analysis_equals_tokenization(text, ending):
    chunk = (text + ending).encode()
    assert analyze_chunk(chunk) == tokenize_chunk(chunk)
    headers, terms, _ = ChunkCache().analyze_chunks(chunk, np.array([0]), np.array([len(chunk)]))
    assert np.append(headers, terms).tobytes() == tokenize_chunk(chunk)


def test_direct_planning_equals_general_planning():
    generator = random.Random(0)
    frequent_words = sorted(lexicon.FUNCTION_WORDS | vocabulary.BOILERPLATE)
    codes = [f"{generator.choice('abewx')}{generator.randrange(10**5):05}" for _ in range(200)]
    plain_count = 0
    for _ in range(20_000):
        pools = generator.choice([[codes], [frequent_words], *[[frequent_words, LISTED_WORDS]] * 6])
        question = " ".join(
            generator.choice(generator.choice(pools)) + generator.choice([*[""] * 9, ",", ".", "?"])
            for _ in range(generator.randint(1, 7))
        )
        question = generator.choice([question, question.capitalize()])
        if read_plain_question(question):
            plain_count += 1
            assert plan_question(question) == plan_any_question(question), question
    assert plain_count > 5000


def test_terms_are_unchanged_by_cache_growth_and_eviction():
    words = [f"w{index:05}{'x' * (index % 13)}" for index in range(12_000)]
    for count in (3_000, 12_000, 12_000):
        batch = analyze_text(" ".join(words[:count]))
        expected = [hash_word(word) for word in words[:count]]
        assert batch.terms[np.isin(batch.terms, np.array(expected, np.uint64))].tolist() == expected
