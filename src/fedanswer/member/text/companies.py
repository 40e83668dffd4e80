"""Mentions of companies, read leftwards from a legal form or a word such as "Holdings"."""

from collections.abc import Iterator

from fedanswer.member.text import gazetteer, vocabulary
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.name_finder import MAX_NAME_TOKENS, REQUEST_PREFIXES, NameFinder
from fedanswer.member.text.name_variants import get_company_phrases, get_name_parts
from fedanswer.member.text.question import Mention, Question, collect_mentions
from fedanswer.member.text.vocabulary import WordClass, classify_word

_LEGAL_FORMS = gazetteer.LEGAL_FORMS | {*gazetteer.LEGAL_FORM_SYNONYMS, "co"}
COMPANY_ENDINGS = _LEGAL_FORMS | gazetteer.COMPANY_WORDS
_COMPANY_NOUNS = parse_words("associates enterprises holdings industries partners ventures")
_NAME_WORDS = gazetteer.BRAND_WORDS | gazetteer.COMPANY_WORDS
_VERBS = REQUEST_PREFIXES | parse_words(
    "confirm got met owns paid pay pays run runs screen send sends sent use uses verify wire"
)


def find_companies(question: Question, used: set[int]) -> list[Mention]:
    """Return the companies among the tokens of `question` whose indices are not in `used`."""
    return collect_mentions(_CompanyFinder(question, used).find_companies())


def _is_distinctive(key: str) -> bool:
    return classify_word(key).word_class >= WordClass.UNLISTED and key not in COMPANY_ENDINGS


class _CompanyFinder(NameFinder):
    def __init__(self, question: Question, used: set[int]) -> None:
        super().__init__(question, used)
        self.available.update(  # "A1 Towing", "Cash 4 U"
            index
            for index, token in enumerate(question.tokens)
            if token.kind == "code" and len(token.key) <= 4 and index not in used
        )

    def find_companies(self) -> Iterator[Mention]:
        for index in reversed(range(1, len(self.keys))):
            is_ending = self.keys[index] in COMPANY_ENDINGS and index in self.available
            if is_ending and (mention := self._read_company(index + 1)):
                self.available.difference_update(range(mention.first, mention.last))
                yield mention

    def _read_company(self, last: int) -> Mention | None:
        question, keys = self.question, self.keys
        end = last
        while end > max(1, last - 3) and (
            keys[end - 1] in _LEGAL_FORMS or keys[end - 1 : last] == ["de", "cv"]
        ):
            end -= 1
        if end - 1 not in self.available or (end < last and question.starts_sentence(end)):
            return None
        has_legal_form = keys[last - 1] in ("corporation", "incorporated", "limited") and (
            keys[end - 1] in gazetteer.COMPANY_WORDS or self.classes[end - 1] == WordClass.UNLISTED
        )
        has_legal_form |= any(
            question.tokens[i].text not in gazetteer.LEGAL_FORM_SYNONYMS for i in range(end, last)
        )
        end -= keys[end - 1] == "and" and end > 1
        first = self._find_company_start(end, has_legal_form)
        if first < end and keys[first].isdigit() and not has_legal_form:  # "3 trading companies"
            first += 1
        parts = get_name_parts(question.tokens[first:end])
        if len(parts) < (1 if end < last else 2):
            return None
        is_distinctive = any(
            _is_distinctive(part) or (part in gazetteer.BRAND_WORDS and len(parts) > 2)
            for part in parts
        )
        is_capitalized = first in self.capitalized and last - 1 in self.capitalized
        if has_legal_form:
            max_topic_words = self._rate_party(
                first, is_certain=len(parts) > 1 or len(keys[end]) > 2
            )
        elif self._is_well_known(first, end):
            max_topic_words = 0
        elif is_capitalized or (is_distinctive and keys[last - 1] in _COMPANY_NOUNS):
            max_topic_words = self._rate_party(first, is_certain=False)
        elif self._is_adjacent(last) and self.classes[last] > WordClass.BOILERPLATE:
            return None  # "online trading platform"
        elif is_distinctive and self._is_cued(first):
            max_topic_words = self._rate_party(first, is_certain=False)
        elif is_distinctive or self._is_counterparty(first) or keys[last - 1] in _COMPANY_NOUNS:
            max_topic_words = 1
        else:
            return None  # "used car exports"
        # Members often omit the legal form, so it is required only after one listed word.
        needs_form = len(parts) == 1 and (
            self.classes[first] != WordClass.UNLISTED
            or parts[0] in gazetteer.SURNAMES
            or parts[0] in _NAME_WORDS
        )
        phrases = get_company_phrases(question, first, end, keys[end] if needs_form else "")
        rest = get_name_parts(question.tokens[first + 1 : end])
        is_rest_whole = len(rest) > 1 or (
            has_legal_form and any(_is_distinctive(part) for part in rest)
        )
        if is_rest_whole and (keys[first].isdigit() or self._may_be_verb(first, end)):
            phrases += get_company_phrases(question, first + 1, end, "")
        return Mention(first, last, phrases, max_topic_words)

    def _may_be_verb(self, first: int, end: int) -> bool:
        """Return whether token `first` is like "block" in "did you block velmora textiles ltd"."""
        is_ordinary = self.classes[first] == WordClass.COMMON and (
            first not in self.capitalized or self.question.starts_sentence(first)
        )
        precedes_whole_name = end - first > 3 or self.classes[first + 1] >= WordClass.UNLISTED
        is_name_word = self.keys[first] in _NAME_WORDS or self._is_cued(first) or first == 0
        is_name_word |= len(self.question.tokens[first].parts) > 1
        return is_ordinary and precedes_whole_name and not is_name_word

    def _find_company_start(self, end: int, has_legal_form: bool) -> int:
        question, keys = self.question, self.keys
        is_cased = end - 1 in self.capitalized
        first = end - 1
        if not is_cased and keys[first] not in gazetteer.COMPANY_WORDS:
            is_adjective = keys[first] in ("shell", "new", "fake", "formed", "registered")
            if is_adjective or self.classes[first] <= WordClass.LABEL:
                return end
        while first > max(0, end - MAX_NAME_TOKENS):
            previous = first - 1
            if keys[previous] == "and" or question.get_separator(first).strip() in ("&", "+"):
                # A conjunction joins one word to a name, but separates two whole names.
                previous -= keys[previous] == "and"
                if not self._is_company_word(previous, is_cased, has_legal_form=False) or (
                    end - first > 1
                    and self._is_adjacent(previous)
                    and self._is_company_word(previous - 1, is_cased, has_legal_form=False)
                ):
                    break
            elif keys[previous] == "of" and self._is_capitalized_noun(previous - 1):
                previous -= 1
            elif not self._is_adjacent(first) or not self._is_company_word(
                previous, is_cased, has_legal_form
            ):
                break
            first = previous
        return first

    def _is_capitalized_noun(self, index: int) -> bool:
        """Return whether token `index` is like "House" in "paid House of Gold Ltd"."""
        question = self.question
        return (
            index in self.available
            and question.tokens[index].text[0].isupper()
            and question.words[index].is_topic
            and not question.words[index].is_fraud_word
        )

    def _is_company_word(self, index: int, is_cased: bool, has_legal_form: bool) -> bool:
        if index not in self.available or self.keys[index] in _LEGAL_FORMS:
            return False
        key, word_class = self.keys[index], self.classes[index]
        if key in vocabulary.SUBJECT_ROLES or key in vocabulary.OTHER_ROLES or key == "the":
            return False
        if self.question.tokens[index].kind == "code":
            return self.question.get_separator(index)[-1:] in ("", " ", '"', "(")
        is_upper_case = (
            self.question.tokens[index].text.isupper() and word_class > WordClass.BOILERPLATE
        )
        is_marked = index in self.capitalized or (is_upper_case and self.has_lower_case)
        if is_marked and not self.question.starts_sentence(index):
            return True
        if word_class == WordClass.LABEL and has_legal_form:  # "quick fix phone repair llc"
            return (
                not is_cased
                and self._follows_topic_word(index)
                and self.keys[index + 1] in gazetteer.TRADE_WORDS
            )
        if word_class <= WordClass.LABEL or key in _VERBS:
            return False
        if is_cased and self.question.tokens[index].text.islower():
            return key in gazetteer.NAME_PARTICLES
        if word_class >= WordClass.UNLISTED or key in gazetteer.COMPANY_WORDS:
            return True
        is_verb = word_class == WordClass.COMMON and len(key) > 3 and key.endswith(("ed", "ing"))
        is_verb &= self.keys[index : index + 2] not in (["used", "car"], ["used", "cars"])
        if is_verb and key not in ("united", "advanced", "spring", "speed"):
            return False
        if is_cased or has_legal_form or not self.question.words[index].is_fraud_word:
            return True
        return self._is_adjacent(index) and self.classes[index - 1] >= WordClass.UNLISTED
