"""Selection of whole-sentence excerpts, and grouping of near-duplicates."""

import re
import string
from collections.abc import Hashable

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
# Excerpts beyond this count are not compared word by word, which bounds a query's cost.
MAX_COMPARED_EXCERPTS = 40
_MAX_TRAILING_WHITESPACE = 2

_HIGHEST_BITS = np.array([bitmap.bit_length() - 1 for bitmap in range(256)])
_LOWEST_BITS = _HIGHEST_BITS[[bitmap & -bitmap for bitmap in range(256)]]
_NEGATIONS = frozenset(word.encode() for word in NEGATIONS)
_LOWER_CASE = bytes(range(256)).lower()
# With the bytes of U+2019, so that both apostrophes spell a negation alike.
_PUNCTUATION = f"{string.punctuation}\u2019".encode()
_NON_DIGITS = bytes(range(256)).translate(None, string.digits.encode())
_DENIAL = re.compile(
    rb"n(?:o|ot|ever|othing|'t|\xe2\x80\x99t) (?:\w+ ){0,4}"
    rb"(?:evidence|indication|fraud|mule|scam|suspicio|wrongdoing|involve|linked|connect)"
)


def select_excerpts(
    replies: Records, query: int, result: ScoredQuery, passages: NDArray[np.intp]
) -> tuple[list[Quotation], dict[int, str]]:
    """Return the quotations for the text, and at most MAX_EXCERPTS excerpts by citation number.

    The excerpts start with the quotations. Near-duplicates that differ in a word, which may be a
    payee's name, fill the remainder.
    """
    if not len(passages):
        return [], {}
    texts, spans = replies["texts"][:, query], _list_spans(replies, query, result, passages)
    selector = _QuotationSelector()
    compared_count = 0
    for number, silo, slot, next_stop, start, stop in spans[:MAX_COMPARED_EXCERPTS].tolist():
        # "We found no evidence of fraud" changes what the sentence before says about an identifier.
        is_denied = next_stop > stop and _DENIAL.search(
            texts[silo, slot, stop:next_stop].tobytes().lower()
        )
        text = texts[silo, slot, start : next_stop if is_denied else stop].tobytes()
        selector.add_excerpt(number, text.strip())
        compared_count += 1
        if compared_count == len(selector.quotations) == MAX_EXCERPTS:
            break  # The best excerpts all differ, so the rest are checked for exact copies only.
    if len(spans := spans[compared_count:]):
        is_quoted_length = np.zeros(PASSAGE_TEXT_BYTES + 1, np.bool_)
        for text in selector.quotations_by_text:
            is_quoted_length[len(text) : len(text) + _MAX_TRAILING_WHITESPACE + 1] = True
        spans = spans[is_quoted_length[spans[:, -1] - spans[:, -2]]]
        for number, silo, slot, _, start, stop in spans.tolist():
            text = texts[silo, slot, start:stop].tobytes().strip()
            if quotation := selector.quotations_by_text.get(text):
                quotation.citation_numbers.append(number)
    quotations = sorted(selector.quotations, key=lambda quotation: quotation.citation_numbers[0])
    excerpts = [(quotation.citation_numbers[0], quotation.text) for quotation in quotations]
    return quotations, dict([*excerpts, *selector.variants][:MAX_EXCERPTS])


class _QuotationSelector:
    """Quotes the first MAX_EXCERPTS distinct excerpts, and attaches their near-duplicates."""

    def __init__(self) -> None:
        self.quotations: list[Quotation] = []
        self.variants: list[tuple[int, str]] = []
        self.quotations_by_text: dict[bytes, Quotation] = {}
        self._word_sets: dict[Hashable, list[tuple[set[bytes], Quotation]]] = {}

    def add_excerpt(self, number: int, text: bytes) -> None:
        if quotation := self.quotations_by_text.get(text) or self._assign_quotation(number, text):
            quotation.citation_numbers.append(number)
            self.quotations_by_text[text] = quotation

    def _assign_quotation(self, number: int, text: bytes) -> Quotation | None:
        try:
            excerpt = text.decode()
        except UnicodeDecodeError:
            return None
        words = set(text.translate(_LOWER_CASE, _PUNCTUATION).split())
        # Texts that differ in a number or a negation state different facts.
        candidates = self._word_sets.setdefault(
            (text.translate(None, _NON_DIGITS), _NEGATIONS & words), []
        )
        for other_words, quotation in candidates:
            shared_count = len(words & other_words)
            union_count = len(words) + len(other_words) - shared_count
            if shared_count >= MIN_DUPLICATE_JACCARD * union_count:
                if shared_count < union_count:
                    self.variants.append((number, excerpt))
                return quotation
        if len(self.quotations) == MAX_EXCERPTS:
            return None
        quotation = Quotation(excerpt, [])
        self.quotations.append(quotation)
        candidates.append((words, quotation))
        return quotation


def _list_spans(
    replies: Records, query: int, result: ScoredQuery, passages: NDArray[np.intp]
) -> NDArray[np.intp]:
    """Return rows of (citation number, silo, slot, next stop, start, stop), members' best first."""
    silos, slots = np.divmod(passages, replies["kinds"].shape[2])
    starts, stops, next_stops = _locate_excerpts(
        replies["sentence_ends"][:, query][silos, slots], result, passages
    )
    is_excerpt = replies["kinds"][:, query].take(passages) == PassageKind.EXCERPT.value
    (indexes,) = (is_excerpt & (starts < stops)).nonzero()
    best_indexes = np.full(len(replies), len(silos))
    np.minimum.at(best_indexes, silos[indexes], indexes)
    indexes = indexes[(best_indexes[silos[indexes]] != indexes).argsort(kind="stable")]
    fields = np.array([np.arange(1, len(silos) + 1), silos, slots, next_stops, starts, stops])
    spans: NDArray[np.intp] = fields.take(indexes, axis=1).T
    return spans


def _locate_excerpts(
    sentence_ends: NDArray[np.uint16], result: ScoredQuery, passages: NDArray[np.intp]
) -> tuple[Records, Records, Records]:
    """Return the byte offsets at which each cited passage's excerpt starts and stops.

    The third offset is the end of the next sentence for an IDENTIFIER question, and else the stop.
    """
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
    stops = np.minimum(sentence_ends[rows, last], PASSAGE_TEXT_BYTES)
    if result.kind is not QuestionKind.IDENTIFIER:
        return starts, stops, stops
    return starts, stops, np.maximum(sentence_ends[rows, (last + 1) % len(SENTENCE_BITS)], stops)
