"""Decides whether words of a record name the asked organization."""

import math
import re
from collections.abc import Sequence
from itertools import chain, pairwise

from cleanco.clean import get_unique_terms  # type: ignore[import-untyped]
from rapidfuzz.distance import Prefix

from fedanswer.member.names.alignment import Link, Mention, Name, Word, get_reasons, get_span
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.keys import PARTICLES, get_sound_key, get_spelling_key
from fedanswer.member.names.variants import CLOSE, LOOSE, MINOR, compare_spellings

# Without spaces or punctuation, so that "S.A. de C.V." equals "SA de CV".
LEGAL_FORMS = frozenset(map(get_spelling_key, get_unique_terms())) | {
    *("na", "pty", "pvt", "fze", "fzco", "jsc", "ojsc", "pjsc", "cjsc"),
    *("jointstockcompany", "limitedliabilitycompany"),
}
_FREQUENT_LEGAL_FORMS = frozenset({"co", "company", "corp", "gmbh", "inc", "llc", "ltd", "plc"})
_MAX_LEGAL_FORM_WORDS = 6
_CONNECTORS = PARTICLES | {"and", "the", "of", "for", "in", "et", "und"}
_ABBREVIATIONS = re.findall(
    r"(\w+)=(\w+)",
    """assn=association assoc=associates bros=brothers co=company constr=construction
    corp=corporation ctr=center dept=department dev=development dist=distribution ent=enterprises
    fin=financial grp=group hldgs=holdings inc=incorporated ind=industries ins=insurance
    intl=international inv=investments ltd=limited mfg=manufacturing mgmt=management mkt=market
    mktg=marketing mt=mount natl=national st=saint svc=service svcs=services sys=systems
    tech=technologies tech=technology trans=transport univ=university""",
)
_SYNONYMS = {
    key: {other: MINOR for pair in _ABBREVIATIONS if key in pair for other in pair}
    for key in chain(*_ABBREVIATIONS)
}
ABBREVIATED_WORDS = frozenset(short for short, _ in _ABBREVIATIONS)

_ORGANIZATIONS_PER_PERSON = 0.1
_SHARE_PER_WORD_FREQUENCY, _MIN_WORD_SHARE, _MAX_WORD_SHARE = 20, 1e-8, 0.03
# Words that fit a greater share of organizations do not identify one without the rest of its name.
_MAX_DISTINCTIVE_SHARE = 1e-5
_MIN_SUFFICIENT_WORDS = 3  # Without the rarest word.

_ADJACENT = re.compile(r" ?[-&]? ?")
_SEPARATES_NAMES = re.compile(r"[;:!?]|\.\s")


def count_legal_words(words: Sequence[Word], is_suffix: bool) -> int:
    """Return the number of words in the longest legal form that starts or ends `words`."""
    for count in range(min(len(words), _MAX_LEGAL_FORM_WORDS), 0, -1):
        form = words[-count:] if is_suffix else words[:count]
        is_prose = count == 1 and len(form[0].key) == 2 and get_frequencies(form[0].key).word > 1e-3
        if "".join(word.key for word in form) in LEGAL_FORMS and not is_prose:
            return count
    return 0


def count_legal_prefix(words: Sequence[Word]) -> int:
    """Return the number of words in a legal form that precedes a name, as "PJSC" does."""
    count = count_legal_words(words[:-1], is_suffix=False)
    if count == 1 and (len(words[0].key) < 3 or words[0].is_ordinary):
        return 0
    return count if count > 2 or (count == 1 and not get_frequencies(words[0].key).name) else 0


def _estimate_word_share(key: str) -> float:
    if key in _FREQUENT_LEGAL_FORMS:
        return _MAX_WORD_SHARE
    frequencies = get_frequencies(key)
    if key.isdigit():
        return max(_MIN_WORD_SHARE, _MAX_WORD_SHARE * 0.1 ** len(key))
    share = min(frequencies.word * _SHARE_PER_WORD_FREQUENCY, _MAX_WORD_SHARE)
    return max(share, frequencies.name, _MIN_WORD_SHARE)


class OrganizationName(Name):
    """An organization's name. Its legal form counts only after a single indistinctive word."""

    INNER_KEYS = _CONNECTORS | LEGAL_FORMS

    def __init__(self, words: Sequence[Word]) -> None:
        start, stop = int(len(words) > 1 and words[0].key == "the"), len(words)
        while count := count_legal_words(words[start + 1 : stop], is_suffix=True):
            stop -= count
        start += count_legal_prefix(words[start : stop - (stop < len(words))])
        self._has_legal_form = stop < len(words)
        if stop - start == 1 and _estimate_word_share(words[start].key) > _MAX_DISTINCTIVE_SHARE:
            stop = len(words)
        super().__init__(words[start:stop], _CONNECTORS | _FREQUENT_LEGAL_FORMS)
        self._shares = [_estimate_word_share(key) for key in self.keys]
        self._rarest = min(self.core, key=self._shares.__getitem__)

    def list_synonyms(self, index: int) -> dict[str, int]:
        return _SYNONYMS.get(self.keys[index], {})

    def allows_misspelling(self, index: int) -> bool:
        return len(self.keys[index]) >= (4 if len(self.core) > 1 else 6)

    def compare_word(self, index: int, key: str) -> int | None:
        asked = self.keys[index]
        if key in self.list_synonyms(index):
            return MINOR
        if not self.allows_misspelling(index):
            return None
        if asked.removesuffix("s") == key.removesuffix("s"):
            return MINOR
        cost = compare_spellings(asked, key)
        if cost and get_frequencies(asked).is_ordinary and get_frequencies(key).is_ordinary:
            # "Rail" and "Mail" are different words, unlike "Organisation" and "Organization".
            is_homophone = get_sound_key(asked) == get_sound_key(key)
            return cost if Prefix.similarity(asked, key) >= 6 - 2 * is_homophone else None
        return cost

    def list_required_groups(self, indexes: list[int]) -> tuple[list[int], list[int]]:
        rarest, *others = sorted(indexes, key=self._shares.__getitem__)
        if len(others) >= _MIN_SUFFICIENT_WORDS:
            return [rarest, others[0]], others[1:]
        is_sufficient = self._is_distinctive({rarest, *(set(self.core) - set(indexes))})
        return [rarest], [rarest] if is_sufficient else others

    def requires_word(self, index: int) -> bool:
        return not self._is_distinctive(set(self.core) - {index})

    def evaluate_links(self, words: Sequence[Word], links: Sequence[Link]) -> Mention | None:
        linked = {index for link in links for index in link.asked if index in self.core}
        ends = (links[0].asked, links[-1].asked)
        if not self._is_distinctive(linked) or any(linked.isdisjoint(end) for end in ends):
            return None
        start, stop = links[0].found.start, links[-1].found.stop
        if any(
            len(left.key) > 4 and _SEPARATES_NAMES.search(right.separator)
            for left, right in pairwise(words[start:stop])
        ):
            return None
        inner = [
            word
            for left, right in pairwise(links)
            for word in words[left.found.stop : right.found.start]
            if word.key not in _CONNECTORS and word.key not in LEGAL_FORMS
        ]
        is_reordered = any(right.asked[0] < left.asked[0] for left, right in pairwise(links))
        missing_count = len(self.core) - len(linked)
        if (inner or is_reordered or missing_count) and any(
            word.is_prose and word.key not in _CONNECTORS for word in words[start:stop]
        ):
            return None
        before = _count_leading_words(words, start, is_doubtful=missing_count > 0)
        after, legal_count = _count_trailing_words(words, stop)
        extra_count = before + len(inner) + after
        is_continued = extra_count or (not legal_count and _is_continued(words[stop : stop + 2]))
        if missing_count and is_continued and len(linked) < _MIN_SUFFICIENT_WORDS + missing_count:
            return None
        cost = sum(link.cost for link in links)
        if missing_count or inner or is_reordered or before or (after and self._has_legal_form):
            cost += LOOSE
        elif after:
            cost += CLOSE
        if cost > LOOSE + CLOSE * (len(linked) - 1):
            return None
        is_variant = any(link.cost for link in links)
        is_incomplete = bool(missing_count or extra_count)
        reasons = get_reasons(is_variant, is_incomplete)
        share = _ORGANIZATIONS_PER_PERSON * math.prod(self._shares[index] for index in linked)
        span = get_span(words[start - before : stop + after + legal_count])
        return Mention(cost, share, reasons, *span)

    def _is_distinctive(self, indexes: set[int]) -> bool:
        """Return whether these words of the name suffice. Numbers and initials are required."""
        missing = [self.keys[index] for index in self.core if index not in indexes]
        word_count = sum(len(self.keys[index]) > 1 for index in indexes)
        return not missing or (
            (self._rarest in indexes or word_count >= _MIN_SUFFICIENT_WORDS)
            and len(missing) <= len(indexes)
            and (word_count > 1 or not get_frequencies(self.keys[self._rarest]).is_word)
            and all(key.isalpha() and len(key) > 1 for key in missing)
            and math.prod(self._shares[index] for index in indexes) <= _MAX_DISTINCTIVE_SHARE
        )


def _count_leading_words(words: Sequence[Word], start: int, is_doubtful: bool) -> int:
    """An English word before a whole name is usually its role, such as "Beneficiary"."""
    if not start or not _ADJACENT.fullmatch(words[start].separator):
        return 0
    word = words[start - 1]
    frequencies = get_frequencies(word.key)
    is_name = not frequencies.word or (frequencies.name > 0 and not frequencies.is_ordinary)
    return int(
        word.key.isalpha()
        and (not word.text.islower() if is_doubtful else word.text.istitle() and is_name)
    )


def _is_continued(words: Sequence[Word]) -> bool:
    """Return whether the `words` after a part of a name may be the rest of another name."""
    for word in words:
        if not _ADJACENT.fullmatch(word.separator.replace("(", "")):
            return False
        if word.key not in _CONNECTORS:
            return not word.text.islower()
    return False


def _count_trailing_words(words: Sequence[Word], stop: int) -> tuple[int, int]:
    """Return the numbers of further words of the name, and of words of its legal form."""
    titled_count = 0
    for count, word in enumerate(words[stop : stop + 4]):
        if legal_count := count_legal_words(words[stop + count :], is_suffix=False):
            return count, legal_count
        is_capitalized = not word.text.islower() or words[stop - 1].text.islower()
        if not (_ADJACENT.fullmatch(word.separator) and is_capitalized) or word.key == "and":
            break
        titled_count += titled_count == count and word.text.istitle() and word.key.isalpha()
    return titled_count, 0
