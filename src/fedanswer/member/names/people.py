"""Decides whether words of a record name the asked person, and how many people they would fit."""

import math
import re
import string
from collections.abc import Sequence
from itertools import pairwise

from fedanswer.member.names.alignment import Link, Mention, Name, Word, get_reasons, get_span
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.keys import PARTICLES, get_spelling_key
from fedanswer.member.names.variants import (
    CLOSE,
    LOOSE,
    MINOR,
    compare_spellings,
    list_nicknames,
    sum_variant_shares,
)

TITLES = frozenset({"mr", "mrs", "ms", "miss", "mx", "dr", "prof", "rev", "sir"})
GENERATIONS = frozenset({"jr", "sr", "ii", "iii", "iv"})
_DEGREES = frozenset({"esq", "phd", "md", "cpa", "dds"})
# The labels of a form's fields, as in "Last name: Munoz, First name: Jose".
_FIELD_LABELS = frozenset({"name", "surname", "first", "last", "middle", "given", "family"})
_IGNORED_KEYS = PARTICLES | TITLES | GENERATIONS | _FIELD_LABELS | {"nee"}

_MIN_BARE_MISSPELLED_LENGTH = 7
_MIN_NAME_SHARE = 2e-5
_INITIAL_SHARE = 0.07
# The census omits rare names and predates many frequent ones, which written English reveals.
_MIN_GIVEN_NAME_SHARE, _MIN_SURNAME_SHARE = 1e-5, 2e-7
_SHARE_PER_WORD_FREQUENCY, _MAX_INFERRED_SHARE = 40, 3e-4

_UMLAUT_EXPANSIONS = str.maketrans({"ä": "ae", "ö": "oe", "ü": "ue"})
_EXPANDED_UMLAUT = re.compile(r"(?<=[aou])e(?=..)")
_ADJACENT = re.compile(r"[ \xa0]{1,2}|[-\u2010\u2011]")
_AFTER_INITIAL = re.compile(r"\. ?")
_SEPARATES_NAMES = re.compile(r"[;:!?&+]|\.\s")
_INVERTS_NAME = re.compile(r"[,/|\n]")


class PersonName(Name):
    """A person's name, with its given names first."""

    INNER_KEYS = _IGNORED_KEYS | {"and", *string.ascii_lowercase}

    def __init__(self, words: Sequence[Word]) -> None:
        self._generations = {word.key for word in words[1:]} & GENERATIONS
        suffixes = GENERATIONS | _DEGREES
        words = [
            word for index, word in enumerate(words) if word.key not in (suffixes if index else ())
        ]
        words = [word for word in words if word.key not in TITLES] or words
        comma = next((index for index, word in enumerate(words) if "," in word.separator), 0)
        super().__init__(words[comma:] + words[:comma], PARTICLES)
        if self.core[-1] != len(self.keys) - 1:  # "Le" is also a surname.
            self.core.append(len(self.keys) - 1)
        self._surnames = self.core[-1:]
        for index in reversed(self.core[1:-1]):
            given_name, surname, *_ = get_frequencies(self.keys[index])
            is_surname = index >= len(words) - comma if comma else surname > 0 or not given_name
            if len(self.keys[index]) > 1 and is_surname:
                self._surnames.append(index)
        self._whole_word_count = sum(len(self.keys[index]) > 1 for index in self.core)

    def list_synonyms(self, index: int) -> dict[str, int]:
        if len(self.keys) == 1:  # A lone surname is often too short for a misspelling.
            expanded = get_spelling_key(self.text.lower().translate(_UMLAUT_EXPANSIONS))
            return dict.fromkeys((expanded, _EXPANDED_UMLAUT.sub("", expanded)), CLOSE)
        if index == self.core[-1]:  # The question may have the surname first, without a comma.
            is_inverted = is_given_name(self.keys[index]) and not is_given_name(self.keys[0])
            return (
                list_nicknames(self.keys[index])
                if is_inverted and self._whole_word_count > 1
                else {}
            )
        return list_nicknames(self.keys[index]) | {
            self.keys[index][0]: self._get_initial_cost(index)
        }

    def allows_misspelling(self, index: int) -> bool:
        if len(self.core) == 1:
            return len(self.keys[index]) >= _MIN_BARE_MISSPELLED_LENGTH
        return self._whole_word_count > 1

    def compare_word(self, index: int, key: str) -> int | None:
        asked = self.keys[index]
        if index not in self.core or key in TITLES:
            return None
        if len(asked) == 1:
            return self._get_initial_cost(index) if key[0] == asked and can_be_name(key) else None
        cost = compare_spellings(asked, key) if self.allows_misspelling(index) else None
        return cost if cost == CLOSE else self.list_synonyms(index).get(key, cost)

    def list_required_groups(self, indexes: list[int]) -> tuple[list[int], list[int]]:
        surnames = [index for index in indexes if index in self._surnames]
        # A middle word can be a first surname, or the given name that a person goes by.
        return surnames or indexes, indexes[:-1] or indexes

    def requires_word(self, index: int) -> bool:
        return len(self.core) <= 2 or self._surnames == [index]

    def evaluate_links(self, words: Sequence[Word], links: Sequence[Link]) -> Mention | None:
        linked = [index for link in links for index in link.asked if index in self.core]
        if len(linked) < min(len(self.core), 2) or not set(linked) & set(self._surnames):
            return None
        start, stop = links[0].found.start, links[-1].found.stop
        inner = _list_inner_names(words, links)
        order_cost = self._get_order_cost(words, links)
        if inner is None or order_cost is None or _is_prose(words, links):
            return None
        missing = [index for index in self.core if index not in linked]
        initials = [link for link in links if self._is_initial(words, link)]
        is_divided = any(_INVERTS_NAME.search(word.separator) for word in words[start + 1 : stop])
        is_inverted = is_divided or linked[0] > linked[-1]
        is_doubtful = bool(missing or is_inverted or initials)
        before = _list_adjacent_names(words, start, -1, is_doubtful)
        after = _list_adjacent_names(words, stop - 1, 1, is_doubtful)
        # "Wells Fargo Lena Marchetti", "ACCT HOLDER NGUYEN, BAO THANH"
        is_complete = not (
            missing or initials or (is_inverted and after and not _is_given_or_initial(after[0]))
        )
        if before and is_complete and not _is_given_or_initial(before[-1]):
            before = []
        cost = order_cost + sum(link.cost for link in links)
        if len(self.core) > 1:
            # "Paolo L. Marchetti" is no "L. Marchetti", nor "Ana Lopez, Jose Ruiz" a "Jose Lopez".
            is_list = is_inverted and before and (after or is_given_name(before[-1].key))
            if is_list or (before and links[0] in initials):
                return None
            ends_with_middle = is_divided or (
                is_inverted and after and _is_given_or_initial(after[0])
            )
            middle, last = (after, inner) if ends_with_middle else (inner, after)
            omission_cost = self._get_omission_cost(missing, before, middle, last)
            if omission_cost is None:
                return None
            has_other_surname = any(
                link.cost >= CLOSE and link.asked[0] in self._surnames for link in links
            )
            cost += omission_cost + (CLOSE if omission_cost and has_other_surname else 0)
        generations = {word.key for word in words[start : stop + 1]} & GENERATIONS
        if generations and self._generations and generations != self._generations:
            cost += LOOSE
        # Each further word that agrees allows more differences.
        if cost > max(LOOSE + MINOR, 4 * (len(linked) - len(initials)) - 1):
            return None
        is_variant = any(link.cost for link in links if link not in initials)
        is_incomplete = bool(missing or before or inner or after or initials)
        reasons = get_reasons(is_variant, is_incomplete)
        span = get_span(words[start - len(before) : stop + len(after)])
        return Mention(cost, self._estimate_share(links, initials), reasons, *span)

    def _get_initial_cost(self, index: int) -> int:
        return LOOSE if index in (self.core[0], self.core[-1]) else MINOR

    def _is_initial(self, words: Sequence[Word], link: Link) -> bool:
        lengths = len(self.keys[link.asked[0]]), len(words[link.found[0]].key)
        return len(link.asked) == len(link.found) == min(lengths) == 1

    def _get_order_cost(self, words: Sequence[Word], links: Sequence[Link]) -> int | None:
        """Return None if punctuation divides the words between two names."""
        cost = 0
        for left, right in pairwise(links):
            between = words[left.found.stop : right.found.start + 1]
            if any(word.key in ("name", "surname") for word in between):
                continue
            separators = "".join(
                word.separator.lstrip("." if _is_abbreviation(previous) else "")
                for previous, word in pairwise(words[left.found.start : right.found.stop])
            )
            is_inversion = right.asked[0] < left.asked[0]
            if _SEPARATES_NAMES.search(separators):
                return None
            if not _INVERTS_NAME.search(separators):
                is_rotation = right.asked[0] <= self.core[0] and left.asked[-1] in self._surnames
                cost += is_inversion * (CLOSE if is_rotation else LOOSE)
            elif not is_inversion:  # The question may have the surname first.
                if any(word.key not in _IGNORED_KEYS for word in between[:-1]):
                    return None
                cost += CLOSE
        return cost

    def _get_omission_cost(
        self,
        missing: list[int],
        before: list[Word],
        inner: list[Word],
        after: list[Word],
    ) -> int | None:
        """Return the cost of words that only one side has, or None if they are in conflict."""
        lacks_first, lacks_last = self.core[0] in missing, self.core[-1] in missing
        lacks_middle = len(missing) > lacks_first + lacks_last
        is_conflict = (lacks_middle and inner) or (
            (lacks_first or lacks_last) and (before or inner or after)
        )
        if is_conflict or (lacks_first and lacks_last):
            return None
        return (
            LOOSE * bool(lacks_first or lacks_last or before or (lacks_middle and after))
            + (CLOSE + MINOR) * bool(after)
            + MINOR * bool(lacks_middle or inner)
        )

    def estimate_exact_share(self) -> float:
        """Return the share of people who have this name."""
        return math.prod(map(self._estimate_word_share, self.core))

    def _estimate_word_share(self, index: int) -> float:
        if len(self.keys[index]) == 1:
            return _INITIAL_SHARE
        frequencies = get_frequencies(self.keys[index])
        return max(
            frequencies.name,  # The question may have the words in another order.
            _MIN_SURNAME_SHARE if index in self._surnames else _MIN_GIVEN_NAME_SHARE,
            min(frequencies.word * _SHARE_PER_WORD_FREQUENCY, _MAX_INFERRED_SHARE),
        )

    def _estimate_share(self, links: Sequence[Link], initials: list[Link]) -> float:
        """A variant is as frequent as all variants together, since any of them would match."""
        whole_links = [link for link in links if link not in initials]
        is_variant = any(link.cost >= CLOSE for link in whole_links)
        shares = [_INITIAL_SHARE] * len(initials)
        for index in (index for link in whole_links for index in link.asked if index in self.core):
            is_given = index not in self._surnames
            variant_share = sum_variant_shares(self.keys[index], is_given) if is_variant else 0
            shares.append(self._estimate_word_share(index) + variant_share)
        return math.prod(shares)


def is_given_name(key: str) -> bool:
    """Return whether `key` is mostly a given name, and not a surname or an ordinary word."""
    frequencies = get_frequencies(key)
    return frequencies.given_name > frequencies.surname and not frequencies.is_ordinary


def can_be_name(key: str) -> bool:
    """Return whether `key` is an initial, a frequent name or not an English word."""
    frequencies = get_frequencies(key)
    return key.isalpha() and (
        len(key) == 1 or frequencies.name >= _MIN_NAME_SHARE or not frequencies.is_word
    )


def _is_given_or_initial(word: Word) -> bool:
    return len(word.key) == 1 or is_given_name(word.key)


def _is_abbreviation(word: Word) -> bool:
    return len(word.key) == 1 or word.key in _IGNORED_KEYS


def _has_same_case(word: Word, other: Word) -> bool:
    if word.text.islower() or other.text.islower():
        return word.text.islower() and other.text.islower()
    return min(len(word.key), len(other.key)) == 1 or word.text.isupper() == other.text.isupper()


def _is_prose(words: Sequence[Word], links: Sequence[Link]) -> bool:
    """Return whether a linked word is in its ordinary sense: "banks will", "a Smith"."""
    span = words[links[0].found.start : links[-1].found.stop]
    if span[0].text.islower() != span[-1].text.islower() and any(
        link.cost >= LOOSE and words[link.found[0]].text.islower() for link in links
    ):
        return True
    linked = [words[link.found[0]] for link in links if len(link.found) == 1]
    if not any(
        word.text.islower()
        and word.key not in PARTICLES
        and (word.is_ordinary if len(word.key) > 1 else word.key in "ai")
        for word in linked
    ):
        return False
    is_in_order = links[0].asked[0] <= links[-1].asked[0] or "," in span[-1].separator
    is_exact = not any(link.cost and words[link.found[0]].is_ordinary for link in links)
    return not (is_in_order and is_exact and all(word.text.islower() for word in span[1:]))


def _list_inner_names(words: Sequence[Word], links: Sequence[Link]) -> list[Word] | None:
    """Return the further names between the linked words, or None if another word is there."""
    inner = []
    for left, right in pairwise(links):
        last = words[right.found.start]
        between = words[left.found.stop : right.found.start]
        if between and between[0].key == "and":  # "Jose and Ana Munoz"
            is_couple = len(between) == 2 and can_be_name(between[1].key)
            if not is_couple or right.asked[0] < left.asked[0]:
                return None
            continue
        for word in between:
            if word.key in _IGNORED_KEYS - TITLES:
                continue
            if word.text.islower() and not (last.text.islower() and can_be_name(word.key)):
                return None
            if (not word.text.istitle() and not can_be_name(word.key)) or word.key in TITLES:
                return None
            if not word.separator.endswith(('"', "'", "(", "\u201c", "\u2018")):  # A nickname.
                inner.append(word)
    return inner


def _list_adjacent_names(
    words: Sequence[Word], position: int, step: int, includes_unlisted: bool
) -> list[Word]:
    """Return the names that continue `words[position]` in the direction of `step`.

    An unlisted word can be jargon such as "Bene", so it counts only against a doubtful mention.
    """
    names: list[Word] = []
    edge = words[position]
    while 0 <= position + step < len(words) and len(names) < 3:
        left, right = sorted((position, position + step))
        word, separator = words[position := position + step], words[right].separator
        is_adjacent = _ADJACENT.fullmatch(separator) or (
            len(words[left].key) == 1 and _AFTER_INITIAL.fullmatch(separator)
        )
        frequencies = get_frequencies(word.key)
        if len(word.key) == 1:
            is_name = word.text.isupper() and word.key not in "ai"
        elif word.text == word.text.title() or (
            includes_unlisted and word.text.isupper() and len(word.key) > 4
        ):
            is_name = can_be_name(word.key) and (includes_unlisted or frequencies.name > 0)
        else:
            is_name = frequencies.name > 0 and not frequencies.is_ordinary
        is_name = is_name and _has_same_case(word, edge) and word.key not in _IGNORED_KEYS
        is_name = is_name or (separator == "-" and includes_unlisted and word.key.isalpha())
        if not is_adjacent or not (is_name or word.key in PARTICLES):
            break
        names.append(word)
    while names and names[-1].key in PARTICLES:
        names.pop()
    return names
