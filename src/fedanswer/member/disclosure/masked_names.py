"""Keeps a name searchable that a mask covers, unless it is evidently the masked value.

"Surgery for Von Willebrand" and "surgery for Ann Lee" have one form. Quoting both would leak, and
removing both would lose a holder. So such a name is masked, and shown only to an asker who supplies
it, as an unlabelled number is.
"""

import re
from collections.abc import Iterator

from fedanswer.member.disclosure.health import starts_with_eponym
from fedanswer.member.disclosure.person_names import match_party_name
from fedanswer.member.disclosure.shapes import Mask, MaskRule
from fedanswer.member.disclosure.whole_values import create_replacement
from fedanswer.member.disclosure.word_secrets import FORM_ANSWERS
from fedanswer.member.labels.boundaries import LETTER_RUN
from fedanswer.member.names.word_classes import WordClass, get_word_classes
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.lexicon import FUNCTION_WORDS

_CAPITAL = re.compile(r"(?<![\w'-])[A-Z]")
_TREATMENT = re.compile(r"(?i)(?<=medication for )|(?<=surgery for )|(?<=therapy for )")
_PHRASE_BOUNDARIES = FUNCTION_WORDS - {"a", "an", "the"}
# Unlike "of", "from" and "to", these introduce neither a secret nor its description.
_PARTY_PREPOSITIONS = frozenset(["by", "for", "with"])
_REMARK_WORDS = FORM_ANSWERS | {"file", "given", "set"}  # And each regular participle.
_MAX_LABEL_DISTANCE = 80
# A verb or a reply introduces whoever got the secret or had it: "sold to", "Yes, from her nephew".
_TRANSFER = re.compile(r"(?i)\b(?P<head>\w+)(?: it)?(?: out)?\W+(?:to|from) (?:\w+ ){0,2}\Z")
# After these verbs, the name is the value: "changed to Peter Parker", "Married to Ann Lee".
_ASSIGNING_VERB = re.compile(r"(?:chang|updat|switch|revert|marri|engag|relat)ed|(?:re)?set")
# A bare name after a reply is the value, unless the question is who else has it.
_EXPOSURE = re.compile(
    r"(?i)\b(?:shared?|disclosed?|compromised|revealed|leaked|known|stolen|phished|obtained|told"
    r"|third.party|else|others?)\b[^.;\n]*\by(?:es)?\W+\Z"
)
_PHRASE_LABEL = re.compile(r"(?i)(?:phrase|answer)(?::| is| was) \Z")
# The first number can be the whole secret.
_NUMBER_BEFORE, _NUMBER_AFTER = re.compile(r"\d{4,} "), re.compile(r" \d")
_WORD = re.compile(r"\w+")


def separate_names(text: str, masks: list[Mask], member_masks: list[Mask]) -> list[Mask]:
    """Divide the disjoint `masks` at their searchable names, which avoid all `member_masks`."""
    result = []
    for mask in masks:
        names = [
            name
            for name in _find_names(text, mask)
            if text[name.start : name.end].isascii()  # Its bytes must fit in its mask.
            if not any(each.start < name.end and name.start < each.end for each in member_masks)
        ]
        result += _divide_mask(text, mask, names) if names else [mask._replace(is_name=False)]
    return result


def _find_names(text: str, mask: Mask) -> Iterator[Mask]:
    if mask.is_name:
        yield create_name_mask(text, mask.rule, mask.start, mask.end)
    elif mask.rule in ("secret", "health_condition") and " " in text[mask.start : mask.end]:
        end = mask.start
        for capital in _CAPITAL.finditer(text, mask.start, mask.end):
            start = capital.start()
            name_end = min(match_party_name(text, start), mask.end) if start >= end else 0
            if name_end and _may_be_party(text, mask, start, name_end):
                yield create_name_mask(text, mask.rule, start, name_end)
            end = max(end, name_end)


def _may_be_party(text: str, mask: Mask, start: int, end: int) -> bool:
    """Return whether the name `text[start:end]` may be outside the phrase that `mask` is for."""
    words = LETTER_RUN.findall(text[mask.start : start].lower())
    if mask.rule == "health_condition":
        is_outside = _TREATMENT.match(text, mask.start) or not _PHRASE_BOUNDARIES.isdisjoint(words)
        return bool(is_outside) and not starts_with_eponym(text[start : mask.end])
    if _NUMBER_BEFORE.fullmatch(text, mask.start, start) and _NUMBER_AFTER.match(text, end):
        return True
    window = max(0, start - _MAX_LABEL_DISTANCE), start
    if words and _EXPOSURE.search(text, *window):
        return True
    if words and (transfer := _TRANSFER.search(text, *window)):
        head = transfer["head"].lower()
        if (head in FORM_ANSWERS or _is_verb(head)) and not _ASSIGNING_VERB.fullmatch(head):
            return True
    # A secret of several words can include a preposition: "passphrase is Flowers for Ann Lee".
    is_phrase = _PHRASE_LABEL.search(text, window[0], mask.start) and not any(
        word in _REMARK_WORDS or word.endswith("ed") for word in words
    )
    return not (is_phrase or _PARTY_PREPOSITIONS.isdisjoint(words))


def _is_verb(word: str) -> bool:
    """Return whether `word` can be a past form, unlike the plural of "Letters to Ann Lee"."""
    return WordClass.VERB in get_word_classes(word) and not word.endswith(("s", "ing"))


def create_name_mask(text: str, rule: MaskRule, start: int, end: int) -> Mask:
    """A name's lookup has the term of each word, and of each pair of adjacent words."""
    first, *others = LETTER_RUN.findall(text[start:end].removesuffix("'s"))
    keys = {key for other in others for key in (first + other, other + first)} or {first}
    own_terms = sorted(term for key in keys for term in list_word_terms(key)[:1])
    replacement = create_replacement(end - start)
    return Mask(start, end, rule, replacement, own_terms=(*own_terms,), is_name=True)


def _divide_mask(text: str, mask: Mask, names: list[Mask]) -> list[Mask]:
    """Return `names`, and a mask of each remainder of `mask` that may be private."""
    pieces = list(names)
    starts, ends = [mask.start, *(n.end for n in names)], [*(n.start for n in names), mask.end]
    for start, end in zip(starts, ends, strict=True):
        remainder = text[start:end]
        words = set(_WORD.findall(remainder.lower()))
        if words - (FUNCTION_WORDS if mask.rule == "health_condition" else set()):
            start, end = start + remainder.startswith(" "), end - remainder.endswith(" ")
            pieces.append(Mask(start, end, mask.rule))
    first, *others = sorted(pieces)
    return [first._replace(terms=mask.terms), *others]
