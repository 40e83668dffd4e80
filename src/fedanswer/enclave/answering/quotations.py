"""Selection of the excerpts to quote, and grouping of near-duplicates."""

import re
import string
from itertools import compress, count

from fedanswer.common.protocol.findings import MAX_EXCERPTS
from fedanswer.common.protocol.search import Records
from fedanswer.enclave.answering.answerer import Quotation
from fedanswer.enclave.answering.citations import Citations
from fedanswer.member.text.lexicon import NEGATIONS

MIN_DUPLICATE_JACCARD = 0.8
# Excerpts beyond this count are not compared word by word, which bounds a query's cost.
MAX_COMPARED_EXCERPTS = 40

_NEGATIONS = frozenset(word.encode() for word in NEGATIONS)
_LOWER_CASE = bytes(range(256)).lower()
# With the bytes of U+2019, so that both apostrophes spell a negation alike.
_PUNCTUATION = f"{string.punctuation}\u2019".encode()
_NON_DIGITS = bytes(range(256)).translate(None, string.digits.encode())
_DENIAL = re.compile(
    rb"n(?:o|ot|ever|othing|'t|\xe2\x80\x99t) (?:\w+ ){0,4}"
    rb"(?:evidence|indication|fraud|mule|scam|suspicio|wrongdoing|involve|linked|connect)"
)


def select_quotations(
    texts: Records, citations: Citations
) -> tuple[list[Quotation], dict[int, str]]:
    """Return the quotations for the text, and at most MAX_EXCERPTS excerpts by citation number.

    The excerpts start with the quotations. Near-duplicates that differ in a word, which may be a
    payee's name, fill the remainder. `texts` is [silo, slot, byte].
    """
    if not citations.prefixes:
        return [], {}
    selector = _QuotationSelector()
    compared_count = 0
    for span in citations.spans[:MAX_COMPARED_EXCERPTS].tolist():
        selector.add_excerpt(*_read_excerpt(texts, span))
        compared_count += 1
        if compared_count == len(selector.quotations) == MAX_EXCERPTS:
            break  # The best excerpts all differ, so the rest are checked for exact copies only.
    prefixes = set(citations.prefixes[:compared_count])
    has_prefix = map(prefixes.__contains__, citations.prefixes[compared_count:])
    if indexes := list(compress(count(compared_count), has_prefix)):
        for span in citations.spans[indexes].tolist():
            number, text = _read_excerpt(texts, span)
            if quotation := selector.quotations_by_text.get(text):
                quotation.citation_numbers.append(number)
    quotations = sorted(selector.quotations, key=lambda quotation: quotation.citation_numbers[0])
    excerpts = {quotation.citation_numbers[0]: quotation.text for quotation in quotations}
    excerpts.update(selector.variants[: MAX_EXCERPTS - len(excerpts)])
    return quotations, excerpts


def _read_excerpt(texts: Records, span: list[int]) -> tuple[int, bytes]:
    """Return the citation number and the text of a row of `Citations.spans`."""
    number, silo, slot, start, stop, next_stop = span
    # "We found no evidence of fraud" changes what the sentence before says about an identifier.
    if next_stop > stop and _DENIAL.search(texts[silo, slot, stop:next_stop].tobytes().lower()):
        stop = next_stop
    return number, texts[silo, slot, start:stop].tobytes().strip()


class _WordSets(dict[bytes, set[bytes]]):
    """The words of each text, split on first use."""

    def __missing__(self, text: bytes) -> set[bytes]:
        words = self[text] = set(text.translate(_LOWER_CASE, _PUNCTUATION).split())
        return words


class _QuotationSelector:
    """Quotes the first MAX_EXCERPTS distinct excerpts, and attaches their near-duplicates.

    Texts that differ in a number or a negation state different facts, and are not near-duplicates.
    """

    def __init__(self) -> None:
        self.quotations: list[Quotation] = []
        self.variants: list[tuple[int, str]] = []
        self.quotations_by_text: dict[bytes, Quotation] = {}
        self._texts_by_digits: dict[bytes, list[bytes]] = {}
        self._word_sets = _WordSets()

    def add_excerpt(self, number: int, text: bytes) -> None:
        if quotation := self.quotations_by_text.get(text) or self._assign_quotation(number, text):
            quotation.citation_numbers.append(number)
            self.quotations_by_text[text] = quotation

    def _assign_quotation(self, number: int, text: bytes) -> Quotation | None:
        try:
            excerpt = text.decode()
        except UnicodeDecodeError:
            return None
        candidates = self._texts_by_digits.setdefault(text.translate(None, _NON_DIGITS), [])
        for other_text in candidates:
            words, other_words = self._word_sets[text], self._word_sets[other_text]
            shared_count = len(words & other_words)
            union_count = len(words) + len(other_words) - shared_count
            is_similar = shared_count >= MIN_DUPLICATE_JACCARD * union_count
            if is_similar and _NEGATIONS.isdisjoint(words ^ other_words):
                if shared_count < union_count:
                    self.variants.append((number, excerpt))
                return self.quotations_by_text[other_text]
        if len(self.quotations) == MAX_EXCERPTS:
            return None
        quotation = Quotation(excerpt, [])
        self.quotations.append(quotation)
        candidates.append(text)
        return quotation
