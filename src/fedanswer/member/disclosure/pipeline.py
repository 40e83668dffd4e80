"""Normalizes, withholds and masks, in that order.

Masking sees only the text that withholding leaves, so no mask depends on a withheld sentence (P7).
"""

import re
from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple, cast

from fedanswer.common.protocol.document import Document
from fedanswer.member.disclosure.masking import find_masks
from fedanswer.member.disclosure.normalization import normalize_text
from fedanswer.member.disclosure.rules import DEFAULT_RULES, DisclosureRules
from fedanswer.member.disclosure.sentences import Spans, list_spans, split_sentences
from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.disclosure.split_names import list_name_insertions
from fedanswer.member.disclosure.topics import score_text
from fedanswer.member.disclosure.views import Edit
from fedanswer.member.disclosure.withholding import withhold_sentences
from fedanswer.member.text.scanning import Scan, scan_text

_BATCH_SIZE = 256  # A larger batch is no faster (journal/import-cost.md).
_WORD = re.compile(r"(?=.*[A-Za-z])[^@: ]+")

MaskedKind = Literal["card", "tax_id", "identity_document", "secret"]


class MaskedValue(NamedTuple):
    """A searchable value, whose mask is `Disclosed.text[start:end]`.

    If it is masked only for its shape, `codes` are the accounts or telephones that it may be. A
    secret has only the `terms` of its `Mask`.
    """

    start: int
    end: int
    kind: MaskedKind
    value: str
    codes: tuple[str, ...]
    terms: tuple[int, ...]

    def __repr__(self) -> str:
        return f"MaskedValue(start={self.start}, end={self.end}, kind={self.kind!r})"


class Redaction(NamedTuple):
    """`text` that `rule` withheld, or else masked."""

    rule: str
    text: str
    is_withheld: bool

    def __repr__(self) -> str:
        return f"Redaction(rule={self.rule!r})"


class Span(NamedTuple):
    """The offsets of text that `rule` withholds, or else masks."""

    start: int
    end: int
    rule: str
    is_withheld: bool
    is_searchable: bool = False  # It is a secret's mask that may hide an ordinary value.


class Disclosed(NamedTuple):
    """`text` is what other members may see, and may be empty. The rest stays with the member."""

    text: str
    masked_values: list[MaskedValue]
    redactions: list[Redaction]
    sentence_spans: Spans
    scan: Scan | None = None  # Of `text`, unless masking changed it.


def disclose_text(text: str, rules: DisclosureRules = DEFAULT_RULES) -> Disclosed:
    """Apply the built-in rules and `rules` to `text`."""
    return _disclose_normalized([normalize_text(text)], rules)[0]


def disclose_document(document: Document, rules: DisclosureRules = DEFAULT_RULES) -> Disclosed:
    """Disclose the title as a first line, and the text. The document's type has no effect."""
    return next(disclose_documents([document], rules))


def disclose_documents(
    documents: Sequence[Document], rules: DisclosureRules = DEFAULT_RULES
) -> Iterator[Disclosed]:
    """Yield the `disclose_document` of each of `documents`, in less time."""
    for start in range(0, len(documents), _BATCH_SIZE):
        batch = documents[start : start + _BATCH_SIZE]
        texts = [_normalize_document(each) for each in batch if not each.is_restricted]
        results = iter(_disclose_normalized(texts, rules))
        for document in batch:
            yield _withhold_document(document) if document.is_restricted else next(results)


def find_redactions(
    text: str, rules: DisclosureRules = DEFAULT_RULES, max_prior: int = 0, scan: Scan | None = None
) -> list[Span]:
    """Return the withheld sentences of normalized `text`, then its masks, even inside those.

    A negative `max_prior` lowers the log odds of each sentence by at least that much.
    `scan` is the `scan_text` of `text`, if the caller has it.
    """
    _, withheld = withhold_sentences(score_text(text, max_prior), rules, max_prior)
    spans = [Span(*span, True) for span in withheld]
    masks = find_masks(scan or scan_text(text), rules)
    return spans + [Span(m.start, m.end, m.rule, False, _may_be_sent(text, m)) for m in masks]


def _may_be_sent(text: str, mask: Mask) -> bool:
    """A question does not send a user name in a password's position, which would show it."""
    is_word = _WORD.fullmatch(text, mask.start, mask.end)
    return mask.rule == "secret" and bool(mask.terms) and not is_word


def _normalize_document(document: Document) -> str:
    lines = [document.text, *(f"{field.label}: {field.value}" for field in document.fields)]
    text = normalize_text("\n".join(lines))
    return f"{normalize_text(document.title)}\n{text}".strip() if document.title else text


def _withhold_document(document: Document) -> Disclosed:
    redaction = Redaction("restricted_record", _normalize_document(document), True)
    return Disclosed("", [], [redaction], [])


def _disclose_normalized(texts: list[str], rules: DisclosureRules) -> list[Disclosed]:
    """Run each pass over all `texts` before the next, so that its tables stay in cache."""
    originals = list(map(score_text, texts))
    remainders = [withhold_sentences(original, rules) for original in originals]
    scans = [scan_text(text) for text, _ in remainders]
    masks = [find_masks(scan, rules) for scan in scans]
    results = []
    for original, (text, withheld), scan, own_masks in zip(
        originals, remainders, scans, masks, strict=True
    ):
        redactions = [
            Redaction(rule, original.text[start:end], True) for start, end, rule in withheld
        ]
        insertions = list(list_name_insertions(text, own_masks))
        if own_masks or insertions:
            results.append(_apply_masks(text, own_masks, insertions, redactions))
        else:
            spans = list_spans(original.fields) if text is original.text else split_sentences(text)
            results.append(Disclosed(text, [], redactions, spans, scan))
    return results


def _apply_masks(
    text: str, masks: list[Mask], insertions: list[Edit], redactions: list[Redaction]
) -> Disclosed:
    """Mask `text`, which is what remains of a text after `redactions`."""
    pieces, values, end, length = [], [], 0, 0
    changes: list[Mask | Edit] = [*insertions, *masks]
    for mask in sorted(changes, key=lambda change: change.start):
        pieces += [text[end : mask.start], mask.replacement]
        start = length + mask.start - end
        end, length = mask.end, start + len(mask.replacement)
        if isinstance(mask, Edit):
            continue
        redactions.append(Redaction(mask.rule, text[mask.start : end], False))
        if mask.value or mask.codes or mask.terms:
            kind = cast(MaskedKind, mask.rule)
            values.append(MaskedValue(start, length, kind, mask.value, mask.codes, mask.terms))
    text = "".join([*pieces, text[end:]])
    return Disclosed(text, values, redactions, split_sentences(text))
