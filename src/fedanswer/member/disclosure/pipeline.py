"""Normalizes, withholds and masks, in that order.

Masking sees only the text that withholding leaves, so no mask depends on a withheld sentence (P7).
"""

from typing import Literal, NamedTuple, cast

from fedanswer.common.protocol.document import Document
from fedanswer.member.disclosure.masking import find_masks
from fedanswer.member.disclosure.normalization import normalize_text
from fedanswer.member.disclosure.rules import DEFAULT_RULES, DisclosureRules
from fedanswer.member.disclosure.withholding import withhold_sentences

MaskedKind = Literal["card", "tax_id", "identity_document"]


class MaskedValue(NamedTuple):
    """A searchable value, whose mask is `Disclosed.text[start:end]`."""

    start: int
    end: int
    kind: MaskedKind
    value: str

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


class Disclosed(NamedTuple):
    """`text` is what other members may see, and may be empty. The rest stays with the member."""

    text: str
    masked_values: list[MaskedValue]
    redactions: list[Redaction]


def disclose_text(text: str, rules: DisclosureRules = DEFAULT_RULES) -> Disclosed:
    """Apply the built-in rules and `rules` to `text`."""
    return _disclose_normalized(normalize_text(text), rules)


def disclose_document(document: Document, rules: DisclosureRules = DEFAULT_RULES) -> Disclosed:
    """Disclose the title as a first line, and the text. The document's type has no effect."""
    text = normalize_text(document.text)
    if document.title:
        text = f"{normalize_text(document.title)}\n{text}".strip()
    if document.is_restricted:
        return Disclosed("", [], [Redaction("restricted_record", text, True)])
    return _disclose_normalized(text, rules)


def find_redactions(
    text: str, rules: DisclosureRules = DEFAULT_RULES, max_prior: int = 0
) -> list[Span]:
    """Return the withheld sentences of normalized `text`, then its masks, even inside those.

    A negative `max_prior` lowers the log odds of each sentence by at least that much.
    """
    spans = [Span(*span, True) for span in withhold_sentences(text, rules, max_prior)[1]]
    return spans + [
        Span(mask.start, mask.end, mask.rule, False) for mask in find_masks(text, rules)
    ]


def _disclose_normalized(original: str, rules: DisclosureRules) -> Disclosed:
    text, withheld = withhold_sentences(original, rules)
    redactions = [Redaction(rule, original[start:end], True) for start, end, rule in withheld]
    pieces, values, end, length = [], [], 0, 0
    for mask in find_masks(text, rules):
        pieces += [text[end : mask.start], mask.replacement]
        start = length + mask.start - end
        end, length = mask.end, start + len(mask.replacement)
        redactions.append(Redaction(mask.rule, text[mask.start : end], False))
        if mask.value:
            values.append(MaskedValue(start, length, cast(MaskedKind, mask.rule), mask.value))
    return Disclosed("".join([*pieces, text[end:]]), values, redactions)
