"""Mentions of people in a question, in any letter case.

A name is a run of capitalized or unlisted words, so a company without a known ending is one too.
"""

from collections.abc import Iterator
from itertools import chain, pairwise

from fedanswer.member.text import gazetteer
from fedanswer.member.text.name_finder import (
    MAX_LOOKUP_TOPIC_WORDS,
    MAX_NAME_TOKENS,
    NAMING_WORDS,
    PROBABLE_GIVEN_NAMES,
    PROBABLE_SURNAMES,
    SIGN_OFFS,
    NameFinder,
)
from fedanswer.member.text.name_variants import get_name_parts, get_person_phrases
from fedanswer.member.text.question import NEVER, Mention, Question, collect_mentions
from fedanswer.member.text.vocabulary import WordClass

_MAX_LOOKUP_TOKENS = 64


def find_names(question: Question, used: set[int]) -> list[Mention]:
    """Return the names among the tokens of `question` whose indices are not in `used`."""
    finder = _PersonFinder(question, used)
    return collect_mentions(chain(finder.find_spaced_names(), finder.find_unspaced_names()))


class _PersonFinder(NameFinder):
    def find_spaced_names(self) -> Iterator[Mention]:
        runs = self._find_runs()
        position = 0
        while position < len(runs):
            first, last = runs[position]
            position += 1
            if position < len(runs) and self._is_inverted(first, last, *runs[position]):
                last = runs[position][1]
                position += 1
            if mention := self._read_name(first, last):
                self.available.difference_update(range(mention.first, mention.last))
                yield mention

    def _is_name_word(self, index: int) -> bool:
        word_class, key = self.classes[index], self.keys[index]
        if len(key) == 1 or key in gazetteer.GENERATIONAL_SUFFIXES:
            return False
        if index not in self.capitalized:
            if word_class == WordClass.GIVEN_NAME or self.question.is_english:
                return True
            return index > 0 and self.classes[index - 1] == WordClass.GIVEN_NAME
        if word_class >= WordClass.WELL_KNOWN:
            return True
        if self.question.starts_sentence(index):
            return False
        return word_class == WordClass.COMMON or key in gazetteer.AMBIGUOUS_NAMES

    def _is_connector(self, index: int) -> bool:
        key = self.keys[index]
        if key in ("a", "i") and self.question.tokens[index].text.islower():
            return self.classes[index - 1] == WordClass.GIVEN_NAME
        return len(key) == 1 or key in gazetteer.NAME_PARTICLES

    def _find_runs(self) -> list[tuple[int, int]]:
        """Return the ranges of adjacent name words, with the initials and particles among them."""
        unlisted = {i for i in self.available if self.classes[i] >= WordClass.UNLISTED}
        if not gazetteer.AMBIGUOUS_GIVEN_NAMES.isdisjoint(self.keys):
            unlisted.update(self._find_ambiguous_pairs())
        runs: list[tuple[int, int]] = []
        for index in filter(
            self._is_name_word, sorted((unlisted | self.capitalized) & self.available)
        ):
            first, last = runs[-1] if runs else (0, 0)
            if (
                runs
                and not self._changes_case(first, last, index)
                and (
                    last == index
                    or self.question.is_english
                    or self.classes[first] == WordClass.GIVEN_NAME
                )
                and all(map(self._is_connector, range(last, index)))
                and all(map(self._is_adjacent, range(last, index + 1)))
            ):
                runs[-1] = (first, index + 1)
            else:
                runs.append((index, index + 1))
        return runs

    def _changes_case(self, first: int, last: int, index: int) -> bool:
        """Return whether letter case separates token `index` from the run `first:last`."""
        tokens = self.question.tokens
        if tokens[last - 1].text.islower() == tokens[index].text.islower():
            return False
        if self._is_connector(index) or self._is_connector(last - 1):
            return False
        # "Jose munoz" is careless typing, unlike "Jose Munoz cashout" or "the Yuan dynasty".
        is_careless = (
            first == 0
            or self.classes[first] == WordClass.GIVEN_NAME
            or (
                self.classes[first] == WordClass.UNLISTED
                and tokens[first].text.istitle()
                and self._is_cued(first)
            )
        )
        return not (is_careless and last - first == 1)

    def _find_ambiguous_pairs(self) -> Iterator[int]:
        """Yield the indices of names that consist of two ordinary words, such as "mark west"."""
        for index, (left, right) in enumerate(pairwise(self.keys)):
            given, family = (
                (right, left) if self.question.get_separator(index + 1) == ", " else (left, right)
            )
            if given in PROBABLE_GIVEN_NAMES and family in PROBABLE_SURNAMES:
                yield from self.available & {index, index + 1}

    def _is_inverted(self, first: int, last: int, next_first: int, next_last: int) -> bool:
        """Return whether two runs are "Family, Given" and not two items of a list."""
        if last != next_first or self.question.get_separator(last).strip(" ") != ",":
            return False
        left, right = self.classes[first:last], self.classes[next_first:next_last]
        if len(left) == 2 and len(right) == 1 and self.keys[next_first] in PROBABLE_GIVEN_NAMES:
            return True  # "Kim Anh, Dean": one given name alone is not an item of a list.
        if sum(key not in gazetteer.NAME_PARTICLES for key in self.keys[first:last]) <= 1:
            return (
                len(right) == 1
                or right[-1] == WordClass.GIVEN_NAME
                or (
                    self.keys[next_last - 1] in PROBABLE_GIVEN_NAMES
                    and self.keys[next_last - 1] not in PROBABLE_SURNAMES
                )
                or WordClass.GIVEN_NAME not in right
            )
        is_given = len(right) == 1 or set(right) == {WordClass.GIVEN_NAME}
        is_name = right[0] >= WordClass.UNLISTED or self.keys[next_first] in PROBABLE_GIVEN_NAMES
        return left[0] != WordClass.GIVEN_NAME and is_given and is_name

    def _complete_name(self, first: int, last: int) -> tuple[int, int]:
        """Extend a run of one word by a neighbor that can be a name: "john banks", "Will Roe"."""
        question = self.question
        is_given = self.classes[first] == WordClass.GIVEN_NAME
        is_given |= self.keys[first] in PROBABLE_GIVEN_NAMES and first in self.capitalized
        is_modifier = not is_given and question.tokens[first].text.islower()  # "the lavozak case"
        surnames = PROBABLE_SURNAMES if is_modifier else gazetteer.AMBIGUOUS_SURNAMES
        following = last + (self._is_adjacent(last + 1) and self._is_connector(last))
        if self._is_adjacent(last) and (
            self.keys[following] in surnames
            or (is_given and self.classes[following] > WordClass.COMMON)
            or (
                {first, following} <= self.capitalized
                and self.classes[following] == WordClass.LABEL
            )
        ):
            return first, following + 1
        has_comma = question.get_separator(first) == ", " and first - 1 in self.available
        if has_comma or self._is_adjacent(first):
            previous = first - 1 - (self._is_adjacent(first - 1) and len(self.keys[first - 1]) == 1)
            key, word_class = self.keys[previous], self.classes[previous]
            is_marked = has_comma or (
                question.tokens[previous].text.isupper() and first in self.capitalized
            )
            if (
                (key in gazetteer.AMBIGUOUS_GIVEN_NAMES and question.tokens[previous].text != "an")
                or (
                    is_given
                    and (
                        key in gazetteer.AMBIGUOUS_NAMES
                        or (word_class > WordClass.COMMON and question.words[previous].is_topic)
                    )
                )
                or (previous in self.capitalized and question.get_key(previous - 1) in NAMING_WORDS)
                or (is_given and is_marked and self._is_noun(previous))
                or ({previous, first} <= self.capitalized and question.words[previous].is_topic)
            ):
                return previous, last
        if last in self.available and self.keys[last] in gazetteer.AMBIGUOUS_GIVEN_NAMES:
            is_inverted = question.get_separator(last) == ", "
            return first, last + (is_inverted or (is_given and self._is_adjacent(last)))
        return first, last + (is_given and self._is_adjacent(last) and self._is_noun(last))

    def _is_delimited_pair(self, first: int) -> bool:
        """Return whether a name word and an ordinary word are all that is asked about.

        Examples are "seen john hering?", "pls check MALL, BHANUMATI asap" and "white, kieran".
        """
        question, last = self.question, first + 2
        if not {first, first + 1} <= self.available or (
            self._follows_topic_word(first) and not self._is_cued(first)
        ):
            return False
        words, text = question.words[first:last], question.get_text(first, last)
        has_comma = question.get_separator(first + 1) == ", "
        return (
            (has_comma or self._is_adjacent(first + 1))
            and not (self._is_adjacent(last) and question.words[last].is_topic and text.islower())
            and all(
                (word.is_topic and (text.isupper() or not word.is_fraud_word))
                or key in PROBABLE_SURNAMES
                for key, word in zip(self.keys[first:last], words, strict=True)
            )
            and max(self.classes[first:last]) >= WordClass.UNLISTED
            and (text.islower() or text.isupper())
            and (
                WordClass.GIVEN_NAME in self.classes[first:last]
                or (text.isupper() and not question.text.isupper())
                or (not PROBABLE_SURNAMES.isdisjoint(self.keys[first:last]) and has_comma)
            )
        )

    def _is_noun(self, index: int) -> bool:
        """Return whether token `index` is an ordinary word that could also be a surname."""
        return (
            self.classes[index] == WordClass.COMMON
            and self.question.words[index].is_topic
            and not self.question.words[index].is_fraud_word
            and not self.keys[index].endswith(("ed", "ing", "ly"))
        )

    def _is_opening_verb(self, index: int) -> bool:
        """Return whether token `index` is like "Re-screen" or "Vet" before a whole name."""
        text, following = (token.text for token in self.question.tokens[index : index + 2])
        is_sentence_case = text[0].isupper() and text[1:].islower()
        if not is_sentence_case or not self.question.starts_sentence(index):
            return False
        has_other_case = following.isupper() and len(following) > 1
        is_compound = "-" in text and self.classes[index + 1] == WordClass.GIVEN_NAME
        is_name = self.classes[index] == WordClass.GIVEN_NAME or self._is_connector(index + 1)
        return (has_other_case or is_compound) and not is_name

    def _read_name(self, first: int, last: int) -> Mention | None:
        question = self.question
        if first not in self.available:
            return None
        if last - first > 2 and self._is_opening_verb(first):
            first += 1
        # "Contact Ana Ruiz" and "Ana Ruiz Zelle": ordinary words beside a whole name.
        if sum(word_class >= WordClass.UNLISTED for word_class in self.classes[first:last]) > 1:
            while (
                self.classes[first] <= WordClass.COMMON
                and self.keys[first] not in gazetteer.AMBIGUOUS_NAMES
            ):
                first += 1
            while question.words[last - 1].is_fraud_word or self.keys[last - 1].endswith("day"):
                has_surname = set(self.classes[first : last - 1]) != {WordClass.GIVEN_NAME}
                if last - first == 2 or (
                    self.keys[last - 1] in PROBABLE_SURNAMES and not has_surname
                ):
                    break
                last -= 1
        if last - first == 1:
            start, end = self._complete_name(first, last)
            if question.tokens[start].text.islower() == question.tokens[end - 1].text.islower():
                first, last = start, end
        if last - first == 1:
            pairs = (start for start in (first, first - 1) if self._is_delimited_pair(start))
            first, last = next(((start, start + 2) for start in pairs), (first, last))
        if self.keys[last - 1] in gazetteer.NAME_PARTICLES and self._is_adjacent(last):
            last += question.tokens[last].text.isupper() and self._is_noun(last)  # "LE VAN HUNG"
        is_introduced = self._is_introduced(first)
        tokens = question.tokens[first:last]
        if not (1 if is_introduced else 2) <= len(get_name_parts(tokens)) <= MAX_NAME_TOKENS:
            return None
        max_topic_words = self._rate_name(first, last, is_introduced)
        if max_topic_words == NEVER:
            return None
        return Mention(first, last, get_person_phrases(tokens), max_topic_words)

    def _rate_name(self, first: int, last: int, is_introduced: bool) -> int:
        """Return the `max_topic_words` of a name without a company ending."""
        question, classes = self.question, self.classes[first:last]
        keys = self.keys[first:last]
        has_given_name = WordClass.GIVEN_NAME in classes or (
            not PROBABLE_GIVEN_NAMES.isdisjoint(keys)
            and (max(classes) >= WordClass.DERIVED or not PROBABLE_SURNAMES.isdisjoint(keys))
        )
        has_fraud_word = any(word.is_fraud_word for word in question.words[first:last])
        if is_introduced:
            return self._rate_party(first, is_certain=len(keys) > 1)
        if len(keys) == 1 or self._is_well_known(first, last):
            return NEVER if has_fraud_word else 0
        if self.keys[last - 1] in gazetteer.PUBLIC_NAME_WORDS and not has_given_name:
            return 1 if question.is_investigative and max(classes) >= WordClass.UNLISTED else 0
        is_lower_case = question.tokens[last - 1].text.islower()
        if (
            keys[0 if "," in question.get_separator(first + 1) else -1] in gazetteer.SURNAMES
            and min(classes) >= WordClass.DERIVED
            and not keys[0].endswith(("ed", "ing"))
        ):
            return self._rate_party(first, is_certain=True)
        if is_lower_case and WordClass.GIVEN_NAME not in classes and not question.is_investigative:
            return (
                self._rate_lower_case_name(first, last)
                if len(set(keys) - gazetteer.NAME_PARTICLES) == 2
                else NEVER
            )
        has_surname = min(classes) >= WordClass.UNLISTED and not gazetteer.SURNAMES.isdisjoint(keys)
        if has_given_name or has_surname:
            return self._rate_party(first, is_certain=True)
        if max(classes) <= WordClass.COMMON:
            if has_fraud_word:
                return NEVER
            if len(keys) == 2 and not self._is_counterparty(first):
                return 2 if question.is_investigative else 0
        if is_lower_case:
            # Two unlisted words may be rare English ("baroque violins"), so they need a cue.
            is_modifier = (
                first > 1 and self._is_adjacent(last) and self.classes[last] == WordClass.COMMON
            )
            if not (
                self._is_counterparty(first) or (self._is_requested(first) and not is_modifier)
            ):
                return self._rate_lower_case_name(first, last)
        is_distinctive = min(classes) >= WordClass.UNLISTED or (
            question.is_investigative
            and WordClass.UNLISTED in classes
            and WordClass.WELL_KNOWN not in classes
        )
        if not is_distinctive and not self._is_cued(first):
            return 2 if question.is_investigative else 0  # It may be a product.
        return self._rate_party(first, is_certain=False)

    def _rate_lower_case_name(self, first: int, last: int) -> int:
        """Rate unlisted words without a cue. Rare English seldom stands alone in a question."""
        question, unlisted = self.question, WordClass.UNLISTED
        if len(self.keys) > _MAX_LOOKUP_TOKENS:
            return 0
        is_noun_phrase = question.get_key(first - 1) in ("a", "an", "the") or (
            self._is_adjacent(last) and question.words[last].is_topic
        )
        is_noun_phrase |= question.get_key(first - 1) in ("for", "of") and self.keys[
            last - 1
        ].endswith("s")
        if not question.is_investigative:  # "Anthrax spores are...", "...injury represses kinase"
            is_noun_phrase |= self._follows_topic_word(first) or first in self.capitalized
        rare = [i for i, word_class in enumerate(self.classes) if word_class >= unlisted]
        rare = [index for index in rare if question.get_key(index - 1) not in SIGN_OFFS]
        is_alone = 2 <= sum([first <= index < last for index in rare]) <= 3 and all(
            first <= index < last or len(self.keys[index]) <= 3 for index in rare
        )
        return (
            MAX_LOOKUP_TOPIC_WORDS - (not question.is_investigative)
            if is_alone and not is_noun_phrase
            else 0
        )

    def find_unspaced_names(self) -> Iterator[Mention]:
        """Yield short runs of a script without spaces, which are indexed character by character."""
        if self.question.text.isascii():
            return
        for index, token in enumerate(self.question.tokens):
            if token.kind != "unspaced" or (
                index and self.question.tokens[index - 1].kind == "unspaced"
            ):
                continue
            last = index + 1
            while last < len(self.keys) and self.question.tokens[last].kind == "unspaced":
                last += 1
            characters = tuple("".join(self.keys[index:last]))
            is_quoted_in_english = WordClass.FUNCTION in self.classes[max(0, index - 5) : last + 5]
            if 2 <= len(characters) <= (16 if is_quoted_in_english else 4):
                yield Mention(index, last, [characters], 4 if is_quoted_in_english else 0)
