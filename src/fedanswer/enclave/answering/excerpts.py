"""Selection of whole-sentence excerpts, and grouping of near-duplicates."""

import string
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.answerer import Quotation
from fedanswer.enclave.answering.features import SENTENCE_BITS
from fedanswer.enclave.answering.questions import QuestionKind
from fedanswer.enclave.answering.scoring import ScoredQuery
from fedanswer.protocol.findings import MAX_EXCERPTS
from fedanswer.protocol.search import PASSAGE_TEXT_BYTES, PassageKind, Records
from fedanswer.text.lexicon import NEGATIONS

# An excerpt is the best sentence, extended to the terms that it lacks if they have this share of
# the heaviest term's weight.
MIN_TERM_SHARE = 0.4
MIN_DUPLICATE_JACCARD = 0.8
# Distinct texts beyond this count are not compared word by word, which bounds a query's cost.
MAX_COMPARED_TEXTS = 24

_HIGHEST_BITS = np.array([bitmap.bit_length() - 1 for bitmap in range(256)])
_LOWEST_BITS = _HIGHEST_BITS[[bitmap & -bitmap for bitmap in range(256)]]
_NEGATIONS = frozenset(word.encode() for word in NEGATIONS)
_LOWER_CASE = bytes(range(256)).lower()
# With the bytes of U+2019, so that both apostrophes spell a negation alike.
_PUNCTUATION = f"{string.punctuation}\u2019".encode()
_NON_DIGITS = bytes(range(256)).translate(None, string.digits.encode())


def select_quotations(
    replies: Records, query: int, result: ScoredQuery, passages: NDArray[np.intp]
) -> list[Quotation]:
    """Return at most MAX_EXCERPTS quotations of the cited `passages`, in their order."""
    quotations: list[Quotation] = []
    quotations_by_text: dict[bytes, Quotation | None] = {}
    word_sets: dict[tuple[bytes, frozenset[bytes]], list[tuple[set[bytes], Quotation]]] = (
        defaultdict(list)
    )
    for number, text in _list_excerpts(replies, query, result, passages):
        if len(quotations_by_text) < MAX_COMPARED_TEXTS and text not in quotations_by_text:
            words = set(text.translate(_LOWER_CASE, _PUNCTUATION).split())
            # Texts that differ in a number or a negation state different facts.
            candidates = word_sets[text.translate(None, _NON_DIGITS), _NEGATIONS & words]
            quotation = _find_near_duplicate(words, candidates)
            if not quotation and len(quotations) < MAX_EXCERPTS and (excerpt := _decode_text(text)):
                quotation = Quotation(excerpt, [])
                quotations.append(quotation)
                candidates.append((words, quotation))
            quotations_by_text[text] = quotation
        if quotation := quotations_by_text.get(text):
            quotation.citation_numbers.append(number)
    return sorted(quotations, key=lambda quotation: quotation.citation_numbers[0])


def _list_excerpts(
    replies: Records, query: int, result: ScoredQuery, passages: NDArray[np.intp]
) -> Iterator[tuple[int, bytes]]:
    """Return citation numbers with their text: each member's best first, then the remainder."""
    silos, slots = np.divmod(passages, replies["kinds"].shape[2])
    starts, stops = _locate_excerpts(
        replies["sentence_ends"][silos, query, slots], result, passages
    )
    is_quotable = (replies["kinds"][silos, query, slots] == PassageKind.EXCERPT.value) & (
        starts < stops
    )
    (indexes,) = is_quotable.nonzero()
    best_indexes = np.full(len(replies), len(silos))
    np.minimum.at(best_indexes, silos[indexes], indexes)
    indexes = indexes[(best_indexes[silos[indexes]] != indexes).argsort(kind="stable")]
    texts = replies["texts"][silos, query, slots].tobytes()
    offsets = indexes * PASSAGE_TEXT_BYTES
    spans = zip(
        (offsets + starts[indexes]).tolist(), (offsets + stops[indexes]).tolist(), strict=True
    )
    return zip(
        (indexes + 1).tolist(), [texts[start:stop].strip() for start, stop in spans], strict=True
    )


def _locate_excerpts(
    sentence_ends: NDArray[np.uint16], result: ScoredQuery, passages: NDArray[np.intp]
) -> tuple[Records, Records]:
    """Return the byte offsets at which each cited passage's excerpt starts and stops."""
    if result.kind is QuestionKind.FACT:
        last = sentence_ends.argmax(axis=1)
        first = np.zeros_like(last)
    else:
        best_bits = SENTENCE_BITS.take(result.weights_by_sentence.T[passages].argmax(axis=1))
        term_sentences = result.term_sentences.take(passages, axis=1)
        is_important = result.term_weights > MIN_TERM_SHARE * result.term_weights.max()
        term_sentences *= (term_sentences & best_bits == 0) & is_important[:, None]
        bitmaps = best_bits | np.bitwise_or.reduce(term_sentences)
        first, last = _LOWEST_BITS.take(bitmaps), _HIGHEST_BITS.take(bitmaps)
    rows = np.arange(len(sentence_ends))
    starts = sentence_ends[rows, first - 1] * (first > 0)
    return starts, np.minimum(sentence_ends[rows, last], PASSAGE_TEXT_BYTES)


def _find_near_duplicate(
    words: set[bytes], candidates: list[tuple[set[bytes], Quotation]]
) -> Quotation | None:
    for other_words, quotation in candidates:
        shared_count = len(words & other_words)
        if shared_count >= MIN_DUPLICATE_JACCARD * (len(words) + len(other_words) - shared_count):
            return quotation
    return None


def _decode_text(text: bytes) -> str:
    """Return `text` decoded, or an empty string if it is not UTF-8."""
    try:
        return text.decode()
    except UnicodeDecodeError:
        return ""
