"""Finds everything that is masked in a text: numbers, labelled secrets and health conditions."""

import re
from bisect import bisect_left
from collections.abc import Iterator
from functools import cache
from itertools import pairwise

from fedanswer.member.disclosure.chains import (
    LABEL_DISTANCES,
    MAX_INTERRUPTION_LENGTH,
    build_chains,
    find_written_groups,
)
from fedanswer.member.disclosure.digits import NUMBER_WORDS, DigitGroup, find_digit_groups
from fedanswer.member.disclosure.lexicon import Lexicon, Phrase, read_data
from fedanswer.member.disclosure.numbers import find_leading_masks, find_number_masks
from fedanswer.member.disclosure.passwords import (
    find_nearby_passwords,
    find_paired_password,
    find_url_passwords,
)
from fedanswer.member.disclosure.rules import DisclosureRules
from fedanswer.member.disclosure.scanning import ScannedText
from fedanswer.member.disclosure.shapes import Mask, MaskRule
from fedanswer.member.text.lookups import (
    CARD_LENGTHS,
    FOREIGN_TAX_ID,
    TAX_ID_LENGTH,
    canonicalize_value,
)

MAX_DICTATION_GAP = len(", uh, double ")
MIN_DOCUMENT_NUMBER_DIGITS = 5

_PHRASES = read_data("masks.toml")
_LABELS = Lexicon({category: _PHRASES[category] for category in LABEL_DISTANCES})
# What can cause a mask in a text without a long number. The other labels are in most texts.
_TRIGGERS = Lexicon(
    _PHRASES | {"card": "", "public": "", "person": "", "number_word": ",".join(NUMBER_WORDS)}
)
_PERSONS = Lexicon({"person": _PHRASES["person"]})
# A label may touch its number, as in "SSN536228174".
_ATTACHED_NUMBER = re.compile(rb"[0-9](?<=[a-z][0-9])(?=[0-9][0-9])")

_REPLY = r"[^.?\n]{0,40}\?\s(?:[\w ]{1,24}: )?(?:(?:yes|yeah|sure|ok|okay|uh|um|it's|it is)\W+)*+"
_COPULA = (
    r"(?: [\w']+){0,5}?(?: (?:is|was|are|were|(?:changed|reset|set) to):? | ?[:=] ?| - )"
    r"(?:(?:now|also|still|just) )?+"
)
# What a note says about a secret, as opposed to the secret itself.
_PREDICATE = (
    r"(?!(?-i:[a-z]+(?:ed|ly)|reset|stolen|given|taken|sent|set|known|written|forgotten|weak|wrong"
    r"|(?:in)?correct|(?:in)?valid|not|never|no|also|then|still|being|the|an?|in|on|to|too|that"
    r"|and|or|of|by|for|at|with|been"
    r"|unsuccessful|what|I|s?he|they|it|we|you)\b(?![\d@#$%*_]))"
)
_QUOTED = r"""(?:["'](?=:)|[\w ]{0,16})[ :=(,]{1,3}["'](?P<quoted>[^"\n]{1,120}?)["'](?!\w)"""
_CLAUSE = (
    r"(?P<clause>[^\s.,;:!?]++(?: (?!(?:and|but|so|which|who|in|on|since|last)\b)[^\s.,;:!?]++)"
)
_DOCUMENT_NUMBER = (
    rf"(?:{_REPLY}|(?:[\s:#=.,(\"'-]|(?:numbers?|num|no|is|was|card|id|(?-i:[A-Z]{{2}}(?=\)| #)))\b"
    r"|\)){0,10}+)(?P<code>(?-i:[A-Z]{0,6}[ -]?|[a-z]{1,2})\d[\dA-Z]{0,19}+"
    r"(?:[-. ]\d[\dA-Z]{0,9}+(?![/:])){0,5})"
)
# By the label's category: the rule, and the expression that finds the value from the label's end.
_VALUE_SOURCES: dict[str, tuple[MaskRule, str]] = {
    "tax_id": ("tax_id", _DOCUMENT_NUMBER),
    "identity_document": ("identity_document", _DOCUMENT_NUMBER),
    # Not "device ID" or "case ID". Among a party's fields, it is always a document.
    "id": (
        "identity_document",
        r"(?<!\w id)[ :#]{1,3}(?P<code>[a-z]\d{7,14}\b|(?<=; id )[^\s;.]++(?: [^\sa-z;.]++)*+)",
    ),
    "password": (
        "secret",
        rf"{_QUOTED}|(?:(?:{_REPLY}|{_COPULA}){_PREDICATE}|,? (?:to |of |as |\()?"
        r"(?=\S{0,64}[\d@#$%*_]|\S{1,64}!\S|(?-i:[A-Za-z]*[a-z][A-Z]|[A-Z][a-z]+[!.,;)])))"
        r"(?P<token>\S{0,256}[^\s.,;)](?: \d{1,4}\b)?)",
    ),
    # A code of digits alone is masked on the digit stream.
    "pin": ("secret", rf"(?:{_COPULA}|,? )(?P<token>(?-i:(?=\d*[A-Z]+\d)[A-Z\d]{{5,8}}))(?!-?\w)"),
    "security_answer": (
        "secret",
        rf"(?:(?:{_REPLY}|(?: \([^)]{{1,40}}\))?{_COPULA}){_PREDICATE}|,? \(?(?=(?-i:[A-Z][a-z])))"
        rf"{_CLAUSE}{{0,23}})|{_QUOTED}",
    ),
    "diagnosis": (
        "health_condition",
        rf"(?:(?<!sis|ion) |:? ?(?<=: )| (?:of|is|was) )(?!th(?:e|is|at) ){_CLAUSE}{{0,4}})",
    ),
}
_NAME = re.compile(r"[A-Z][a-z]+ [A-Z][a-z]+")
_CONDITION_END = re.compile(r"\w*(?:'s)?(?: (?:disease|disorder|syndrome))?", re.IGNORECASE)


def find_masks(scanned: ScannedText, rules: DisclosureRules) -> list[Mask]:
    """Return the disjoint masks of `scanned`, in order."""
    text, folded = scanned.text, scanned.folded
    groups, ambiguous_groups = find_written_groups(text)
    masks = list(find_url_passwords(text))
    if fragments := [g for g in groups if text[g.start - 1] != " " or len(g.digits) <= 3]:
        masks += _find_foreign_tax_ids(text, fragments)
        if any(text[group.start - 1].isalpha() for group in fragments):
            folded = _ATTACHED_NUMBER.sub(b" ", folded)
    if triggers := _remove_nested_phrases(_TRIGGERS.find_phrases(folded)):
        masks += _find_word_masks(text, folded, triggers)
        if dictated := _find_dictated_groups(text, triggers):
            groups = sorted({group.end: group for group in groups + dictated}.values())
    all_groups = sorted(groups + ambiguous_groups)
    if all_groups and (_has_long_number(all_groups) or _has_labelled_number(all_groups, triggers)):
        labels = _remove_nested_phrases(_LABELS.find_phrases(folded))
        chains = build_chains(text, groups, labels)
        masks[:0] = [mask for chain in chains for mask in find_number_masks(text, chain)]
        for chain in build_chains(text, all_groups, labels) if ambiguous_groups else ():
            masks += find_leading_masks(text, chain)
    for pattern in rules.mask_expressions:
        masks += [
            Mask(*match.span(), "member_rule") for match in pattern.finditer(text) if match[0]
        ]
    return _merge_masks(masks) if masks else masks


def _find_foreign_tax_ids(text: str, groups: list[DigitGroup]) -> Iterator[Mask]:
    for start, end, _ in groups:
        if (text[start - 2 : start].isupper() or text[end : end + 1] == ".") and (
            match := FOREIGN_TAX_ID.search(text, max(0, start - 6), start + 20)
        ):
            yield Mask(*match.span(), "tax_id", value=canonicalize_value(match[0]))


def _find_dictated_groups(text: str, triggers: list[Phrase]) -> list[DigitGroup]:
    """Return the groups that are words, unless each of them stands alone, as in ordinary prose."""
    words = [phrase for phrase in triggers if phrase[0] == "number_word"]
    if all(second[1] - first[2] > MAX_DICTATION_GAP for first, second in pairwise(words)):
        return []
    return [group for group in find_digit_groups(text) if text[group.start].isalpha()]


def _has_labelled_number(groups: list[DigitGroup], triggers: list[Phrase]) -> bool:
    """Return whether one of `groups` is near a label among `triggers`."""
    return any(
        bisect_left(groups, (start - distance,)) < bisect_left(groups, (end + distance + 1,))
        for category, start, end in triggers
        if (distance := LABEL_DISTANCES.get(category))
    )


def _has_long_number(groups: list[DigitGroup]) -> bool:
    """Return whether nearby `groups` have enough digits for a card or a tax ID."""
    digit_count = previous_end = 0
    for start, end, digits in groups:
        is_first = digit_count == 0 or start - previous_end > MAX_INTERRUPTION_LENGTH
        digit_count, previous_end = len(digits) + (0 if is_first else digit_count), end
        is_between = is_first and TAX_ID_LENGTH < digit_count < CARD_LENGTHS.start
        if digit_count >= TAX_ID_LENGTH and not is_between:
            return True
    return False


def _remove_nested_phrases(phrases: list[Phrase]) -> list[Phrase]:
    """Keep "zip code" and not "code"."""
    kept: list[Phrase] = []
    for phrase in phrases:
        while kept and phrase[1] <= kept[-1][1] and phrase[1:] != kept[-1][1:]:
            kept.pop()
        if not kept or phrase[2] > kept[-1][2] or phrase[1:] == kept[-1][1:]:
            kept.append(phrase)
    return kept


@cache
def _compile_value_rule(category: str) -> tuple[MaskRule, re.Pattern[str]]:
    """Compile on demand, because most questions have no label."""
    rule, source = _VALUE_SOURCES[category]
    return rule, re.compile(source, re.IGNORECASE)


def _find_word_masks(text: str, folded: bytes, phrases: list[Phrase]) -> Iterator[Mask]:
    has_condition = any(phrase[0] == "health_condition" for phrase in phrases)
    has_person = has_condition and bool(_PERSONS.find_phrases(folded) or _NAME.search(text))
    for category, start, end in phrases:
        if category == "password":
            yield from find_nearby_passwords(text, start, end)
        if category == "login":
            yield from find_paired_password(text, end)
        elif category == "health_condition":
            if has_person and (match := _CONDITION_END.match(text, end)):
                yield Mask(folded.rfind(b" ", 0, start) + 1, match.end(), "health_condition")
        elif category in _VALUE_SOURCES:
            rule, pattern = _compile_value_rule(category)
            if not (match := pattern.match(text, end)):
                continue
            if match.lastgroup != "code":
                yield Mask(*match.span(match.lastgroup or 0), rule)
            elif sum(map(str.isdigit, match["code"])) >= MIN_DOCUMENT_NUMBER_DIGITS:
                yield Mask(*match.span("code"), rule, value=canonicalize_value(match["code"]))


def _merge_masks(masks: list[Mask]) -> list[Mask]:
    """Drop each mask that another contains. One that extends past another hides the remainder."""
    merged: list[Mask] = []
    for mask in sorted(
        masks, key=lambda m: (m.start, -m.end, m.rule != "member_rule", not m.value)
    ):
        if not merged or mask.start >= merged[-1].end:
            merged.append(mask)
        elif mask.end > merged[-1].end:
            merged[-1] = merged[-1]._replace(replacement="****")
            merged.append(mask._replace(start=merged[-1].end, replacement=" ****"))
    return merged
