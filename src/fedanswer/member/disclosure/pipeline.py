"""Normalizes, withholds and masks, in that order.

Masking sees only the text that withholding leaves, so no mask depends on a withheld sentence (P7).
The same holds for the unquoted spans.
"""

import re
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from typing import Literal, NamedTuple, cast

from fedanswer.common.protocol.document import Document, Field
from fedanswer.member.disclosure.disclaimers import is_file_claim
from fedanswer.member.disclosure.likely_secrets import find_question_secrets
from fedanswer.member.disclosure.masking import add_denied_masks, find_masks
from fedanswer.member.disclosure.normalization import normalize_text
from fedanswer.member.disclosure.rules import DEFAULT_RULES, DisclosureRules
from fedanswer.member.disclosure.sentences import Sentences, Spans, find_sentences, select_offsets
from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.disclosure.split_names import list_name_insertions
from fedanswer.member.disclosure.topics import ScoredText, score_text
from fedanswer.member.disclosure.unquoted import (
    UnquotedSpan,
    list_unquoted_spans,
    locate_privileged_text,
)
from fedanswer.member.disclosure.views import Edit
from fedanswer.member.disclosure.withholding import withhold_sentences
from fedanswer.member.text.scanning import Scan, scan_text

_BATCH_SIZE = 256  # A larger batch is no faster (journal/import-cost.md).
_USER_NAME = re.compile(r"(?=.*[A-Za-z])[^@: ]+")

MaskedKind = Literal["card", "tax_id", "identity_document", "secret", "unlabelled_value", "name"]


class MaskedValue(NamedTuple):
    """A searchable value, whose mask is `Disclosed.text[start:end]`.

    If it is masked only for its shape, `codes` are the accounts or telephones that it may be. A
    secret has only the `terms` of its `Mask`. Whoever supplies one of `own_terms` sees `spelling`.
    A name is indexed by its `spelling`.
    """

    start: int
    end: int
    kind: MaskedKind
    value: str
    codes: tuple[str, ...]
    terms: tuple[int, ...]
    own_terms: tuple[int, ...]
    spelling: str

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


class FieldSpan(NamedTuple):
    """The line `Label: value` of one of a document's fields, which is one sentence."""

    start: int
    value_start: int
    end: int
    is_quotable: bool


class Disclosed(NamedTuple):
    """`text` is what is indexed, and may be empty. The rest stays with the member.

    Other members may see all of it but `unquoted_spans`. It ends with the lines of `field_spans`.
    """

    text: str
    masked_values: list[MaskedValue]
    redactions: list[Redaction]
    sentences: Sentences
    scan: Scan | None = None  # Of `text`, unless masking changed it.
    unquoted_spans: Sequence[UnquotedSpan] = ()
    field_spans: Sequence[FieldSpan] = ()

    @property
    def sentence_spans(self) -> Spans:
        return self.sentences.list_spans()


class _Remainder(NamedTuple):
    """What withholding leaves. A footer's claim covers the offsets `privileged`."""

    text: str
    redactions: list[Redaction]
    sentences: Sentences | None  # If they are known.
    privileged: range
    field_spans: list[FieldSpan]


def disclose_text(text: str, rules: DisclosureRules = DEFAULT_RULES) -> Disclosed:
    """Apply the built-in rules and `rules` to `text`."""
    return disclose_document(Document("", text), rules)


def disclose_document(document: Document, rules: DisclosureRules = DEFAULT_RULES) -> Disclosed:
    """Disclose the title as a first line, the text and the fields. The type has no effect."""
    return next(disclose_documents([document], rules))


def disclose_documents(
    documents: Sequence[Document], rules: DisclosureRules = DEFAULT_RULES
) -> Iterator[Disclosed]:
    """Yield the `disclose_document` of each of `documents`, in less time."""
    for start in range(0, len(documents), _BATCH_SIZE):
        batch = documents[start : start + _BATCH_SIZE]
        # Each pass runs over the whole batch before the next, so that its tables stay in cache.
        texts = list(map(_normalize_document, batch))
        scored = list(map(score_text, texts))
        remainders = [_withhold_document(*each, rules) for each in zip(batch, scored, strict=True)]
        scans = [scan_text(remainder.text) for remainder in remainders]
        masks = [find_masks(scan, rules) for scan in scans]
        sentences = [remainder.sentences for remainder in remainders]
        masks = list(map(add_denied_masks, scans, masks, sentences))
        yield from list(map(_mask_remainder, remainders, scans, masks))


def find_redactions(
    text: str, rules: DisclosureRules = DEFAULT_RULES, max_prior: int = 0, scan: Scan | None = None
) -> list[Span]:
    """Return the withheld sentences of normalized `text`, then its masks, even inside those.

    A negative `max_prior` lowers the log odds of each sentence by at least that much.
    `scan` is the `scan_text` of `text`, if the caller has it.
    """
    _, withheld = withhold_sentences(score_text(text, max_prior), rules, max_prior)
    spans = [Span(*span, True) for span in withheld]
    if (offset := locate_privileged_text(text, is_file=False)) is not None:
        starts = {span.start for span in spans}
        spans += [  # Nothing is sent that a silo would not quote.
            Span(each.start, each.end, "legal_privilege", True)
            for each in score_text(text).list_sentences()
            if each.end > offset and each.start not in starts
        ]
        spans.sort()
    scan = scan or scan_text(text)
    masks = find_masks(scan, rules, is_question=True)
    masks = sorted([*masks, *find_question_secrets(scan, masks)], key=lambda mask: mask.start)
    return spans + [Span(m.start, m.end, m.rule, False, _may_be_sent(text, m)) for m in masks]


def _may_be_sent(text: str, mask: Mask) -> bool:
    """A question does not send a user name in a password's position, which would show it."""
    is_user_name = _USER_NAME.fullmatch(text, mask.start, mask.end)
    return mask.rule == "secret" and bool(mask.terms) and not is_user_name


def _normalize_document(document: Document) -> str:
    text = normalize_text(document.text)
    return f"{normalize_text(document.title)}\n{text}".strip() if document.title else text


def _normalize_field(field: Field) -> str:
    return normalize_text(f"{field.label}: {field.value}").replace("\n", " ")


def _withhold_text(
    original: ScoredText, rules: DisclosureRules
) -> tuple[str, list[Redaction], Sentences | None]:
    """Return what remains of `original`, its redactions, and its sentences if it is unchanged."""
    text = original.text
    remainder, withheld = withhold_sentences(original, rules)
    if remainder is text:
        return text, [], select_offsets(original.fields, original.run_on_count)
    return (
        remainder,
        [Redaction(rule, text[start:end], True) for start, end, rule in withheld],
        None,
    )


def _withhold_document(
    document: Document, scored: ScoredText, rules: DisclosureRules
) -> _Remainder:
    """Withhold from the `scored` text of `document`, and from each field by itself.

    A field continues no sentence. But fields without any text would show that it was withheld.
    """
    fields = document.list_searched_fields()
    lines = list(map(_normalize_field, fields))
    if document.is_restricted:
        redaction = Redaction("restricted_record", "\n".join([scored.text, *lines]), True)
        return _Remainder("", [redaction], None, range(0), [])
    text, redactions, sentences = _withhold_text(scored, rules)
    is_file = document.identity == "path"
    if text and is_file and any(is_file_claim(each.text) for each in redactions):
        text, redactions = "", [*redactions, Redaction("back_reference", text, True)]
    if redactions and not text:
        redactions += [Redaction("back_reference", line, True) for line in lines]
        return _Remainder("", redactions, None, range(0), [])
    offset = locate_privileged_text(text, is_file)
    privileged = range(0) if offset is None else range(offset, len(text))
    pieces, field_spans, length = [text] if text else [], [], len(text) + bool(text)
    for field, original in zip(fields, lines, strict=True):
        line, field_redactions, _ = _withhold_text(score_text(original), rules)
        if field_redactions:
            redactions.append(field_redactions[0]._replace(text=original))
        elif line:
            label = f"{normalize_text(field.label)}: "
            value_start = length + (len(label) if line.startswith(label) else 0)
            field_spans.append(
                FieldSpan(length, value_start, length + len(line), field.is_quotable)
            )
            pieces.append(line)
            length += len(line) + 1
    if field_spans:
        text, sentences = "\n".join(pieces), None
    return _Remainder(text, redactions, sentences, privileged, field_spans)


def _mask_remainder(remainder: _Remainder, scan: Scan, masks: list[Mask]) -> Disclosed:
    text, redactions, sentences, privileged, fields = remainder
    values: list[MaskedValue] = []
    changes: list[Mask | Edit] = [*list_name_insertions(scan, masks), *masks]
    if changes:
        changes.sort(key=lambda change: change.start)
        text, values, convert = _apply_changes(text, changes, redactions)
        sentences = None
        privileged = range(convert(privileged.start), convert(privileged.stop))
        fields = [
            FieldSpan(convert(start), convert(value_start), convert(end), is_quotable)
            for start, value_start, end, is_quotable in fields
        ]
        fields = [each for each in fields if each.start < each.end]
    if sentences is None:
        sentences = find_sentences(text[: fields[0].start] if fields else text)
    if fields:
        sentences = Sentences(
            [*sentences.starts, *(each.start for each in fields)],
            [*sentences.ends, *(each.end for each in fields)],
            [*sentences.long_spans, *((each.start, each.end) for each in fields)],
        )
    unquoted = list_unquoted_spans(text, sentences, privileged)
    return Disclosed(
        text, values, redactions, sentences, None if changes else scan, unquoted, fields
    )


def _apply_changes(
    text: str, changes: list[Mask | Edit], redactions: list[Redaction]
) -> tuple[str, list[MaskedValue], Callable[[int], int]]:
    """Return `text` with the ordered `changes`, its masked values, and a converter of offsets.

    Append each mask to `redactions`. An offset inside a mask moves to its end.
    """
    pieces, values, end, length = [], [], 0, 0
    old_starts, ends = [], [(0, 0)]
    for mask in changes:
        pieces += [text[end : mask.start], mask.replacement]
        start = length + mask.start - end
        end, length = mask.end, start + len(mask.replacement)
        old_starts.append(min(mask.start + 1, end))
        ends.append((end, length))
        if isinstance(mask, Edit):
            continue
        redactions.append(Redaction(mask.rule, text[mask.start : end], False))
        if mask.value or mask.codes or mask.terms or mask.is_name:
            kind = "name" if mask.is_name else cast(MaskedKind, mask.rule)
            terms, spelling = (mask.terms, mask.own_terms), text[mask.start : end]
            values.append(
                MaskedValue(start, length, kind, mask.value, mask.codes, *terms, spelling)
            )

    def convert_offset(offset: int) -> int:
        old_end, new_end = ends[bisect_right(old_starts, offset)]
        return new_end + max(offset - old_end, 0)

    return "".join([*pieces, text[end:]]), values, convert_offset
