"""Mentions of names that consist only of ordinary words: "Chase Banks", "House of Gold".

No word list can tell these from a topic, so the evidence is letter case or a word such as "named".
"""

from fedanswer.member.text import gazetteer
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.name_finder import MAX_NAME_TOKENS, NameFinder
from fedanswer.member.text.name_variants import (
    get_company_phrases,
    get_name_parts,
    get_person_phrases,
)
from fedanswer.member.text.question import PROBABLE, Mention, Question, collect_mentions
from fedanswer.member.text.vocabulary import WordClass

# A capitalized phrase with one of these words names a kind of fraud, a product or a department.
_CATEGORY_WORDS = gazetteer.PUBLIC_NAME_WORDS - gazetteer.AMBIGUOUS_SURNAMES | parse_words(
    """abuse account accounts activity attack attacks bank butchering card cards checks compliance
    compromise crime crimes deposit deposits exploitation fraud identity impersonation investigator
    kiting laundering mule mules operations order orders pattern pay payment payments phishing ring
    scam scams scheme schemes swap takeover theft transfer transfers unit washing"""
)
_CUE_WORDS = gazetteer.BRAND_WORDS | {"named", "called"}


def find_ordinary_names(question: Question, used: set[int]) -> list[Mention]:
    """Return such names among the tokens of `question` whose indices are not in `used`."""
    if question.is_narrative or not question.is_english:
        return []
    marked = {i for i, token in enumerate(question.tokens) if token.text[0].isupper()} - used
    ordinary_count = sum(
        [
            WordClass.BOILERPLATE < question.words[i].word_class <= WordClass.WELL_KNOWN
            or question.keys[i] in gazetteer.AMBIGUOUS_NAMES
            for i in marked
        ]
    )
    if (len(marked) < 2 or not ordinary_count) and _CUE_WORDS.isdisjoint(question.keys):
        return []
    return _OrdinaryNameFinder(question, used).find_mentions(marked)


class _OrdinaryNameFinder(NameFinder):
    def find_mentions(self, marked: set[int]) -> list[Mention]:
        if len(self.available) > 4 and self.available <= marked:
            marked = set()  # Without a lower-case word, capitals are no evidence.
        marked = set(filter(self._is_name_word, marked & self.available))
        for index in self.available:
            if self._is_introduced(index) and self._is_adjacent(index + 1):
                marked.update(filter(self._is_content_word, (index, index + 1)))
            elif self.keys[index] in gazetteer.BRAND_WORDS and index not in self.capitalized:
                marked.update(self._find_brand(index))
        runs: list[tuple[int, int]] = []
        for index in sorted(marked):
            first = runs.pop()[0] if runs and self._continues_run(*runs[-1], index) else index
            runs.append((first, index + 1))
        return collect_mentions(self._read_name(*run) for run in runs)

    def _find_brand(self, first: int) -> range:
        """Return the indices of an uncapitalized name like "sunrise pet care" at token `first`."""
        words, last = self.question.words, first + 1
        while last - first < 5 and self._is_adjacent(last) and words[last].is_topic:
            last += 1
        is_name = (
            3 <= last - first <= 4
            and (not self._is_adjacent(first) or not words[first - 1].is_topic)
            and not any(word.is_fraud_word for word in words[first:last])
            and not any(key.endswith(("lly", "ed")) for key in self.keys[first:last])
        )
        return range(first, last if is_name else first)

    def _is_content_word(self, index: int) -> bool:
        return (
            self.classes[index] != WordClass.FUNCTION
            or self.keys[index] in gazetteer.AMBIGUOUS_NAMES
        )

    def _is_name_word(self, index: int) -> bool:
        question = self.question
        if question.starts_sentence(index) or question.tokens[index].text.isupper():
            return question.words[index].is_topic or self.keys[index] in gazetteer.AMBIGUOUS_NAMES
        return True

    def _continues_run(self, first: int, last: int, index: int) -> bool:
        if index == last + 1 and self.keys[last] == "of":
            return self._is_adjacent(last) and self._is_adjacent(index)
        separator = self.question.get_separator(index)
        is_inverted = separator == ", " and last - first == 1
        return index == last and (self._is_adjacent(index) or separator == " & " or is_inverted)

    def _read_name(self, first: int, last: int) -> Mention | None:
        question, keys = self.question, self.keys[first:last]
        tokens = question.tokens[first:last]
        is_brand = len(keys) > 2 and keys[0] in gazetteer.BRAND_WORDS
        if (
            not 2 <= len(get_name_parts(tokens)) <= MAX_NAME_TOKENS
            or max(self.classes[first + is_brand : last]) > WordClass.WELL_KNOWN
            or not _CATEGORY_WORDS.isdisjoint(keys)
        ):
            return None
        is_inverted = question.get_separator(first + 1) == ", " or (
            tokens[0].text.isupper() and keys[-1] in gazetteer.AMBIGUOUS_GIVEN_NAMES  # "LONG Rose"
        )
        given, family = (keys[-1], keys[0]) if is_inverted else (keys[0], keys[-1])
        has_given_name = given in gazetteer.AMBIGUOUS_GIVEN_NAMES
        has_surname = family in gazetteer.AMBIGUOUS_NAMES
        if self._is_introduced(first) or (has_given_name and has_surname):
            return Mention(first, last, get_person_phrases(tokens), self._rate_party(first, True))
        if self._is_well_known(first, last) or (is_inverted and not has_given_name):
            return None
        is_trade_name = len(keys) > 2 and keys[-1] in gazetteer.TRADE_WORDS
        is_trade_name &= is_brand or not gazetteer.PLACE_WORDS.isdisjoint(keys)
        if self._is_cued(first) or (is_trade_name and question.is_investigative):
            max_topic_words = min(self._rate_party(first, is_certain=False), PROBABLE)
        elif not question.is_investigative:
            max_topic_words = 0
        else:
            max_topic_words = min(self._rate_party(first, is_certain=False), 2 + 3 * has_given_name)
        phrases = get_company_phrases(question, first, last, "")
        if has_given_name or len(keys) == 2:
            phrases = get_person_phrases(tokens) + phrases
        return Mention(first, last, phrases, max_topic_words)
