"""Mentions of names that only their position shows: the whole object of a request.

In "any record of krystal call?" neither letter case nor a list marks a name. But the words are all
that is asked about, and each of them can be part of one.
"""

from collections.abc import Iterator

from fedanswer.member.text import gazetteer
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.lexicon import is_ordinary_name
from fedanswer.member.text.name_finder import (
    MAX_LOOKUP_TOPIC_WORDS,
    PROBABLE_GIVEN_NAMES,
    PROBABLE_SURNAMES,
    NameFinder,
)
from fedanswer.member.text.name_variants import (
    get_company_phrases,
    get_name_parts,
    get_person_phrases,
)
from fedanswer.member.text.question import MAX_LOOKUP_WORDS, Mention, Question, collect_mentions
from fedanswer.member.text.vocabulary import WordClass

MAX_OBJECT_TOKENS = 5

_NOUN_PREFIXES = parse_words("a an and her his in my of or our the their through via")
# A question with one of these words is about one party.
_SCREENING_WORDS = parse_words("adverse blacklist blacklisted legit onboard watchlist yours")


def find_requested_names(question: Question, used: set[int]) -> list[Mention]:
    """Return such names among the tokens of `question` whose indices are not in `used`."""
    members = [
        index
        for index, (key, word) in enumerate(zip(question.keys, question.words, strict=True))
        if (word.is_topic or key in gazetteer.AMBIGUOUS_NAMES)
        and not (index in used or key in gazetteer.GENERATIONAL_SUFFIXES)
    ]
    if not 2 <= len(members) <= MAX_LOOKUP_WORDS or question.is_narrative:
        return []
    return collect_mentions(_RequestedNameFinder(question, used).find_mentions(members))


class _RequestedNameFinder(NameFinder):
    def find_mentions(self, members: list[int]) -> Iterator[Mention]:
        tokens = self.question.tokens
        runs: list[tuple[int, int]] = []
        for index in filter(self.available.__contains__, members):
            first, last = runs[-1] if runs else (-1, -1)
            is_inverted = first == index - 1 and self.question.get_separator(index) == ", "
            is_same_case = tokens[index].text.islower() == tokens[index - 1].text.islower()
            if last == index and is_same_case and (self._is_adjacent(index) or is_inverted):
                runs[-1] = (first, index + 1)
            else:
                runs.append((index, index + 1))
        for first, last in runs:
            tokens = self.question.tokens[first:last]
            if not 2 <= last - first <= MAX_OBJECT_TOKENS:
                continue
            if (
                len(get_name_parts(tokens)) < 2
                or " ".join(self.keys[first:last]) in gazetteer.WELL_KNOWN_NAMES
            ):
                continue
            if self._is_person(first, last):
                phrases = get_person_phrases(tokens)
            elif self._is_business(first, last):
                phrases = get_company_phrases(self.question, first, last, "")
                phrases += get_person_phrases(tokens) if len(tokens) == 2 else []
            else:
                phrases = []
            if phrases and (max_topic_words := self._rate_object(first, last)):
                yield Mention(first, last, phrases, max_topic_words)
            elif self._is_trade_name(first, last):
                yield self._read_trade_name(first, last)

    def _is_trade_name(self, first: int, last: int) -> bool:
        """Return whether tokens `first:last` are like "zamani dental care"."""
        question = self.question
        return (
            self.keys[last - 1] in gazetteer.TRADE_WORDS
            and self.classes[first] >= WordClass.UNLISTED
            and self.keys[first] not in gazetteer.SECTOR_WORDS
            and self._is_adjacent(first + 1)
            and question.get_key(first - 1) not in ("a", "an", "did", "does")  # "Did X sell cars?"
            and (question.is_investigative or self._is_party(first, last))
        )

    def _read_trade_name(self, first: int, last: int) -> Mention:
        """Return a mention that is optional if it may be a pattern, like "hawala networks"."""
        phrases = get_company_phrases(self.question, first, last, "")
        max_topic_words = max(self._rate_party(first, is_certain=False), 1)
        if self._is_party(first, last):
            return Mention(first, last, phrases, max_topic_words)
        max_topic_words = min(max_topic_words, MAX_LOOKUP_TOPIC_WORDS)
        return Mention(first, last, phrases, max_topic_words, is_optional=True)

    def _is_party(self, first: int, last: int) -> bool:
        """Return whether the trade name in tokens `first:last` cannot be a kind of business."""
        key, text = self.keys[first], self.question.tokens[first].text
        if key in gazetteer.SURNAMES or key in gazetteer.GIVEN_NAMES or text.endswith("'s"):
            return True
        if last - first == 2 and self.keys[last - 1].endswith("s"):
            return False
        return (
            self._is_counterparty(first)
            or self._is_request_verb(first - 1)
            or self.keys[:first] == ["who", "is"]
            or not _SCREENING_WORDS.isdisjoint(self.keys)
        )

    def _rate_object(self, first: int, last: int) -> int:
        """Return the `max_topic_words` of tokens `first:last`, which may also be rare English."""
        question, keys = self.question, self.keys[first:last]
        max_topic_words = self._rate_party(first, is_certain=False)
        is_cued = first == 0 or self._is_cued(first)
        is_marked = not question.tokens[last - 1].text.islower()
        if not is_cued and (
            question.get_key(first - 1) in _NOUN_PREFIXES
            or not (is_marked or max(self.classes[first:last]) >= WordClass.UNLISTED)
        ):
            return 0
        is_plural = keys[-1].endswith("s") and keys[-1] not in gazetteer.AMBIGUOUS_NAMES
        if is_plural and not is_marked and not self._is_cued(first):
            return 0
        if question.is_investigative:
            return max_topic_words
        has_name = (
            is_marked
            or len(keys) == len(self.keys) < 4
            or not gazetteer.AMBIGUOUS_NAMES.isdisjoint(keys)
        )
        return min(max_topic_words, 2) if has_name and not self.is_general else 0

    def _is_person(self, first: int, last: int) -> bool:
        tokens = self.question.tokens[first:last]
        if not self.question.is_english and tokens[-1].text.islower():
            return False
        if len(tokens) == 2 and self.classes[first + 1] >= WordClass.UNLISTED:  # "GAMBLE Forrest"
            is_family_name = (
                tokens[0].text.isupper() and not self.question.words[first].is_fraud_word
            )
            if is_family_name and len(tokens[0].key) > 3 and tokens[1].text.istitle():
                return True
        has_given_name = tokens[0].key in PROBABLE_GIVEN_NAMES  # "destiny browning"
        ordinary = [
            token.key
            for token, word_class in zip(tokens, self.classes[first:last], strict=True)
            if word_class < WordClass.UNLISTED - (len(token.parts) > 1 or has_given_name)
        ]
        if not ordinary or len(tokens) > 3 or not gazetteer.AMBIGUOUS_NAMES.issuperset(ordinary):
            return not ordinary
        if len(ordinary) < len(tokens):  # "The lavozak case" is about one word.
            return not PROBABLE_GIVEN_NAMES.isdisjoint(self.keys[first:last]) or ordinary[
                -1
            ] not in ("an", "bank", "branch", "case", "he", "so", "still")
        has_function_word = WordClass.FUNCTION in self.classes[first:last]
        return len(ordinary) == 2 and any(
            is_ordinary_name(given, family)
            and (given in PROBABLE_GIVEN_NAMES) + (family in PROBABLE_SURNAMES) > has_function_word
            for given, family in (ordinary, ordinary[::-1])
        )

    def _is_business(self, first: int, last: int) -> bool:
        """Return whether tokens `first:last` have an unlisted word and the form of a name."""
        question, text = self.question, self.question.tokens[first].text
        if any(word.is_fraud_word for word in question.words[first:last]):
            return False
        is_unlisted = [word_class >= WordClass.UNLISTED for word_class in self.classes[first:last]]
        is_upper_case = text.isupper() and last - first > 2 and self.has_lower_case
        if is_upper_case or self.capitalized.issuperset(range(first, last)):
            return any(is_unlisted)
        if last - first > 2 and self.keys[last - 1] in gazetteer.COMPANY_WORDS:
            return any(is_unlisted[:-1])
        is_quoted = all('"' in question.get_separator(index) for index in (first, last))
        is_possessive = text.lower().endswith("'s") and (first == 0 or self._is_cued(first))
        has_role = question.get_key(first - 1) in ("beneficiary", "merchant", "payee")
        return is_unlisted[0] and (is_quoted or is_possessive or has_role)
