"""Masking: the policy that decides which of the scanner's findings other members may not see."""

import re
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator

from fedanswer.member.disclosure.cards import VISIBLE_CARD_DIGITS, find_attached_cards
from fedanswer.member.disclosure.default_deny import find_denied_masks
from fedanswer.member.disclosure.dialogues import list_turn_edits
from fedanswer.member.disclosure.dictated_parts import add_dictation_terms
from fedanswer.member.disclosure.equated_values import (
    EQUATED_LABELS,
    find_equated_masks,
    find_tax_id_endings,
)
from fedanswer.member.disclosure.fields import list_field_edits
from fedanswer.member.disclosure.health import find_health_masks
from fedanswer.member.disclosure.labelled import (
    LABEL_KINDS,
    find_labelled_masks,
    find_url_passwords,
)
from fedanswer.member.disclosure.likely_secrets import mark_secrets
from fedanswer.member.disclosure.masked_names import separate_names
from fedanswer.member.disclosure.mentioned_words import find_mentioned_words
from fedanswer.member.disclosure.numbers import TURN, find_number_masks
from fedanswer.member.disclosure.related import find_related_masks
from fedanswer.member.disclosure.rules import DisclosureRules
from fedanswer.member.disclosure.runs import add_run_terms
from fedanswer.member.disclosure.sentences import Sentences
from fedanswer.member.disclosure.shapes import (
    PRINTED_DOCUMENT_NUMBER,
    Mask,
    MaskRule,
    canonicalize_value,
    is_issued_card,
)
from fedanswer.member.disclosure.shareable import is_account, is_payment
from fedanswer.member.disclosure.views import Edit, View
from fedanswer.member.disclosure.whole_values import (
    add_whole_terms,
    is_unguessable,
    list_whole_terms,
)
from fedanswer.member.text import layout
from fedanswer.member.text.scanning import Scan, encode_label_kinds, scan_text, unpack_rows
from fedanswer.member.text.terms import get_masked_key, hash_key

_MAX_DOCUMENT_NUMBER_LENGTH = 20
_TURN_LABELS = LABEL_KINDS | encode_label_kinds("card", "code")
_LABELLED_RULES = ("secret", "identity_document")
_SUFFIX = re.compile(r"[ /](\d{1,6})\b")  # That of a member's account: "483920174 01".
# Those of a parcel's or a bond's number: "LN 729340301 HY".
_LETTERS_BEFORE, _LETTERS_AFTER = re.compile(r"\b[A-Z]{1,2} \Z"), re.compile(r" [A-Z]{2}\b")
_MAX_CLAUSE_OPENING = 60
# It has a subject of its own: "The card was blocked, and the funds went to ".
_NEW_CLAUSE = re.compile(
    r"(?i)(?:;|, (?:and|but|then)) (?:we saw|(?:the )?(?:funds|money|wires?|transfers?|deposits?))"
    r"(?: (?!card|it\b)[a-z]+)* \Z"
)
_WRITTEN_NUMBER = re.compile(r"\d{2,}(?:[ .-]\d{2,})*")
_LETTER = re.compile(r"[^\W\d_]")
_DIGIT = re.compile(r"\d")

Identifier = tuple[int, ...]  # Its start and end in the text, and in the scan's readings.


def add_denied_masks(scan: Scan, masks: list[Mask], sentences: Sentences | None) -> list[Mask]:
    """Return `masks`, the `find_masks` of a document, with those of default-deny, in order.

    `sentences` are those of the text, if the caller has them.
    """
    masks = masks and _remove_payments(scan, masks)
    masks = [*masks, *mark_secrets(scan.text, find_denied_masks(scan, masks), sentences)]
    masks += [*find_mentioned_words(scan, masks)]
    if not masks:
        return masks
    masks.sort(key=lambda mask: mask.start)
    has_card = any(mask.rule == "card" for mask in masks)
    masks = add_run_terms(scan.text, masks, _collect_card_starts(scan) if has_card else set())
    return add_dictation_terms(scan, masks)


def _remove_payments(scan: Scan, masks: list[Mask]) -> list[Mask]:
    """Show an amount that answers a request for a PIN, unless the same digits are also a secret."""
    text, secrets = scan.text, [mask for mask in masks if mask.rule == "secret"]
    counts = Counter(text[mask.start : mask.end] for mask in secrets)
    payments = {
        mask.start
        for mask in secrets
        if counts[text[mask.start : mask.end]] == 1 and is_payment(text, mask.start, mask.end)
    }
    return [mask for mask in masks if mask.start not in payments]


def find_masks(scan: Scan, rules: DisclosureRules, is_question: bool = False) -> list[Mask]:
    """Return the disjoint masks of the recognized kinds in `scan`, in order."""
    text = scan.text
    turn_edits: list[Edit] = []
    if scan.links or scan.label_kinds & _TURN_LABELS or scan.cues & layout.TURN_PREFIX_CUE:
        turn_edits += list_turn_edits(scan)
    masks = _find_view_masks(scan, turn_edits, is_question)
    if any(not edit.replacement for edit in turn_edits):
        # The removal of a hedge can expose a secret: "Mine is actually Kowalczyk."
        hedged_edits = [*list_turn_edits(scan, keeps_hedges=True)]
        masks = _merge_masks(masks + _find_view_masks(scan, hedged_edits, is_question))
    masks = masks and [_free_long_codes(mask) for mask in add_whole_terms(scan, masks)]
    member_masks = [
        Mask(*match.span(), "member_rule")
        for pattern in rules.mask_expressions
        for match in pattern.finditer(text)
        if match[0]
    ]
    if others := find_health_masks(text, masks, is_question) + member_masks:
        masks = _merge_masks(masks + others)
    return masks if is_question else separate_names(text, masks, member_masks)


def _find_view_masks(scan: Scan, turn_edits: list[Edit], is_question: bool) -> list[Mask]:
    """Return the disjoint masks of `scan`, read with plain fields and with `turn_edits`."""
    text, masks, field_edits = (
        scan.text,
        _find_value_masks(scan, is_question),
        [*list_field_edits(scan)],
    )
    if not (field_edits or turn_edits):
        return masks
    view = View(text, field_edits + turn_edits)
    # A view may end a label's scope too early, so it only adds to the secrets of the text.
    result = [m for m in masks if m.rule in _LABELLED_RULES and not view.is_edited(m)]
    # It lacks the prefix of each turn, which may hold a value too: "Caller (SSN 536228174): ".
    starts = sorted([mask.start for mask in masks] + [edit.start for edit in field_edits])
    for start, end, _ in turn_edits:
        if bisect_left(starts, start) < bisect_left(starts, end):
            own = _find_view_masks(scan_text(text[start:end]), [], is_question)
            result += [m._replace(start=start + m.start, end=start + m.end) for m in own]
    return _merge_masks(
        view.restore_masks(_find_value_masks(scan_text(view.text), is_question)) + result
    )


def _find_value_masks(scan: Scan, is_question: bool) -> list[Mask]:
    """Return the disjoint masks of cards, documents and secrets, with what finds each."""
    text = scan.text
    masks = _divide_masks(scan, find_number_masks(scan)) if scan.links else []
    if scan.cues & layout.CARD_CUE:
        starts = {mask.start for mask in masks if mask.rule == "card"}
        masks += [mask for mask in find_attached_cards(text) if mask.start not in starts]
    if scan.label_kinds & LABEL_KINDS:
        masks += find_labelled_masks(scan, is_question)
    if scan.label_kinds & EQUATED_LABELS:
        masks += find_equated_masks(scan)
        masks += [*find_tax_id_endings(scan, masks)]
    if scan.hints:
        masks += _find_printed_numbers(scan)
    if "@" in text or "curl" in text:
        masks += find_url_passwords(text)
    if not masks:
        return masks
    masks = _merge_masks(masks)
    if related := find_related_masks(scan, masks):
        masks = _merge_masks(masks + related)
    codes = list_possible_codes(scan, masks)
    return [mask._replace(codes=each) for mask, each in zip(masks, codes, strict=True)]


def _free_long_codes(mask: Mask) -> Mask:
    """Let a free lookup find each number of `mask.codes` that is longer than a tax ID or a phone.

    No network issues such a number. Its last four digits are hidden, as they would shorten a guess.
    """
    codes = [code for code in mask.codes if code.isdigit() and len(code) >= layout.MIN_CARD_LENGTH]
    terms = [term for code in filter(is_unguessable, codes) for term in list_whole_terms(code)]
    if not terms or is_issued_card(mask.value):
        return mask
    replacement = _DIGIT.sub("*", mask.replacement)
    return mask._replace(replacement=replacement, terms=(*mask.terms, *terms))


def _list_identifiers(scan: Scan) -> list[Identifier]:
    rows = unpack_rows(layout.ValueRow, scan.values)
    return sorted((*row[1:3], *row[5:7]) for row in rows if row[0] <= layout.PHONE)


def _divide_masks(scan: Scan, masks: list[Mask]) -> list[Mask]:
    """Replace each interrupted mask with its segments, so that the text between them is ordinary.

    Several accounts can pass a card's checks by chance. Unless they are evidently a card, each gets
    its `codes` or `terms`, and no digit is shown that would shorten a guess.
    """
    if not any(map(_is_doubtful_card, masks)):
        return [segment for mask in masks for segment in mask.segments or [mask]]
    identifiers, card_starts = _list_identifiers(scan), _collect_card_starts(scan)
    result: list[Mask] = []
    for mask in masks:
        segments = list(mask.segments or [mask])
        if _is_doubtful_card(mask):
            segments = [
                each._replace(is_certain=False, segments=mask.segments) for each in segments
            ]
            if not _is_evident_card(scan.text, mask, card_starts):
                window = max(0, mask.start - _MAX_CLAUSE_OPENING), mask.start
                has_label = mask.start in card_starts and not _NEW_CLAUSE.search(scan.text, *window)
                segments = [
                    _add_joined_numbers(scan, identifiers, mask, each, has_label)
                    for each in segments
                ]
        if any(each.codes or each.terms for each in segments):
            segments = [s._replace(replacement=_DIGIT.sub("*", s.replacement)) for s in segments]
        result += segments
    return result


def _is_doubtful_card(mask: Mask) -> bool:
    return mask.rule == "card" and bool(mask.value) and not mask.is_certain


def _collect_card_starts(scan: Scan) -> set[int]:
    """Return the offsets of the numbers that have a card's label."""
    links = unpack_rows(layout.Link, scan.links)
    return {start for start, *_, label, _ in links if label == layout.CARD_LABEL}


def _is_evident_card(text: str, mask: Mask, card_starts: set[int]) -> bool:
    """Return whether `mask` is dictated, or is uninterrupted and has a card label in its clause."""
    is_dictated = TURN.search(text, mask.start, mask.end) is not None
    return is_dictated or (not mask.segments and mask.start in card_starts)


def _add_joined_numbers(
    scan: Scan, identifiers: list[Identifier], card: Mask, segment: Mask, has_label: bool
) -> Mask:
    """Make the numbers in `segment` searchable that hold only a part of `card`.

    One of 10 or more digits costs no lookup, so nothing may suggest a card: its clause has no label
    (`has_label`), and it is neither dictated nor in groups that only a pause divides from the rest.
    The card's first digits are guessable from its issuer's, so they must be written as an account.
    """
    first, stop = (bisect_left(identifiers, (offset,)) for offset in (segment.start, segment.end))
    codes, terms = [], []
    for start, end, reading_start, reading_end in identifiers[max(0, first - 2) : stop]:
        if end <= segment.start or (start <= card.start and end >= card.end):
            continue
        code, written = scan.readings[reading_start:reading_end].decode(), scan.text[start:end]
        is_complete = _WRITTEN_NUMBER.fullmatch(written) and (card.segments or " " not in written)
        is_guessable = start <= card.start and not is_account(scan.text, start, end)
        if not is_unguessable(code):
            codes += [code] * bool(list_whole_terms(code))
        elif is_complete and not has_label and is_guessable:
            terms.append(hash_key(get_masked_key(code)))
        elif is_complete and not has_label:
            terms += list_whole_terms(code)
    return segment._replace(codes=tuple(codes), terms=tuple(terms))


def list_possible_codes(scan: Scan, masks: list[Mask]) -> list[tuple[str, ...]]:
    """Return, for each of `masks`, the accounts or telephones that it may hide.

    They are its `codes`, its value and any identifier that contains it. Any other part of it could
    be guessed.
    """
    identifiers = [] if all(mask.is_certain for mask in masks) else _list_identifiers(scan)
    result = []
    for mask in masks:
        index = bisect_left(identifiers, (mask.start + 1,))
        enclosing = [
            scan.readings[first:last].decode()
            for _, end, first, last in identifiers[max(0, index - 2) : index]
            if end >= mask.end
        ]
        if suffix := _SUFFIX.match(scan.text, mask.end):
            enclosing.append(mask.value and mask.value + suffix[1])
        before = _LETTERS_BEFORE.search(scan.text, max(0, mask.start - 3), mask.start)
        if before and mask.value and (after := _LETTERS_AFTER.match(scan.text, mask.end)):
            enclosing.append(canonicalize_value(before[0] + mask.value + after[0]))
        codes = {*mask.codes}
        if not (mask.is_certain or mask.segments or mask.rule == "secret"):
            codes |= {mask.value, *enclosing}
        # A question takes the letters of "DE 211 341 948" for a label.
        if (
            (letters := scan.text[mask.start : mask.end].partition(" ")[0]).isupper()
            and letters.isalpha()
            and mask.rule == "tax_id"
        ):
            codes.add(mask.value.removeprefix(letters.lower()))
        result.append(tuple(sorted(codes - {""})))
    return result


def _find_printed_numbers(scan: Scan) -> Iterator[Mask]:
    for kind, start, end in unpack_rows(layout.Hint, scan.hints):
        window = max(0, end - _MAX_DOCUMENT_NUMBER_LENGTH), start + _MAX_DOCUMENT_NUMBER_LENGTH
        if kind == layout.DOCUMENT_HINT and (
            match := PRINTED_DOCUMENT_NUMBER.search(scan.text, *window)
        ):
            rule: MaskRule = "identity_document" if match["medicare"] else "tax_id"
            yield Mask(*match.span(), rule, value=canonicalize_value(match[0]), is_certain=False)


def _extend_secrets(masks: list[Mask]) -> list[Mask]:
    """Make a secret of each value that overlaps one and has no label of its own.

    A lookup of that value would confirm the secret.
    """
    offsets = {i for mask in masks if mask.rule == "secret" for i in range(mask.start, mask.end)}
    if not offsets:
        return masks
    values = {mask.value for mask in masks if not offsets.isdisjoint(range(mask.start, mask.end))}
    return [
        Mask(mask.start, mask.end, "secret")
        if mask.value and mask.value in values and not mask.is_certain
        else mask
        for mask in masks
    ]


def _merge_masks(masks: list[Mask]) -> list[Mask]:
    """Drop each mask that another contains. One that extends past another hides the remainder."""
    merged: list[Mask] = []
    for mask in sorted(
        _extend_secrets(masks),
        key=lambda m: (
            *(m.start, -m.end, m.rule != "member_rule", not m.value, m.rule != "secret"),
            m.is_name,
            m.rule == "secret" and not m.is_certain,
            not (m.rule == "tax_id" and m.codes),
        ),
    ):
        if not merged or mask.start >= merged[-1].end:
            merged.append(mask)
        elif mask.end > merged[-1].end:
            merged[-1] = merged[-1]._replace(replacement="****")
            merged.append(mask._replace(start=merged[-1].end, replacement=" ****", is_name=False))
        elif mask.rule == "member_rule" and merged[-1].terms:
            merged[-1] = merged[-1]._replace(terms=())
        elif _may_show_part(merged[-1], mask):
            merged[-1] = merged[-1]._replace(replacement="****")
    return merged


def _may_show_part(outer: Mask, inner: Mask) -> bool:
    """Return whether the replacement of `outer` keeps a word or digits that `inner` hides."""
    if inner.replacement == "****" and _LETTER.search(outer.replacement):
        return True
    is_at_end = outer.replacement[-1].isdigit() and inner.end > outer.end - VISIBLE_CARD_DIGITS
    inner_count, outer_count = (len(_DIGIT.findall(each.replacement)) for each in (inner, outer))
    return is_at_end and inner_count < outer_count
