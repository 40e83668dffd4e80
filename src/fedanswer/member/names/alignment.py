"""What the names of people and of organizations share: aligning their words with a text's."""

import unicodedata
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import islice
from typing import ClassVar, NamedTuple

import msgspec

from fedanswer.common.protocol.grades import Reason
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.keys import WORD, get_spelling_key
from fedanswer.member.names.variants import EXACT, MINOR

MAX_JOINED_WORDS = 4
MAX_SKIPPED_WORDS = 4
MAX_ALIGNMENTS = 32  # Of one run of words.


class Word(msgspec.Struct, frozen=True, gc=False):
    """A word of a text. `separator` is the text between the previous word and this one."""

    key: str
    text: str
    start: int
    separator: str
    is_prose: bool  # It is an ordinary word in lower case.

    @property
    def is_ordinary(self) -> bool:
        return get_frequencies(self.key).is_ordinary


class Link(NamedTuple):
    """Consecutive words of the name, the consecutive words of a text for them, and the cost."""

    asked: range
    found: range
    cost: int


class Mention(NamedTuple):
    """A name in a text. `share` is the share of people whose names match at least as well."""

    cost: int
    share: float
    reasons: int
    start: int
    end: int


@lru_cache(maxsize=1 << 13)
def _describe_word(word: str) -> tuple[str, bool]:
    key = get_spelling_key(word)
    return key, bool(key) and word.islower() and get_frequencies(key).is_ordinary


@lru_cache(maxsize=1 << 13)
def _get_prose_key(chunk: str) -> str | None:
    words = WORD.findall(chunk) if chunk.islower() else []
    key, is_prose = _describe_word(words[0]) if len(words) == 1 else ("", False)
    return key if is_prose else None


def split_words(text: str) -> list[Word]:
    """Return the words of `text` that have a spelling key."""
    words, end = [], 0
    for match in WORD.finditer(text):
        key, is_prose = _describe_word(word := match[0])
        if key:
            start = match.start()
            words.append(Word(key, word, start, text[end:start], is_prose))
            end = start + len(word)
    return words


def split_name(name: str) -> list[Word]:
    """Return the words of a name as it was typed."""
    return split_words(unicodedata.normalize("NFKC", name))


def get_reasons(is_variant: bool, is_incomplete: bool) -> int:
    """Return the `Reason` flags of a mention."""
    return Reason.VARIANT_SPELLING * is_variant + Reason.INCOMPLETE_NAME * is_incomplete


def get_span(words: Sequence[Word]) -> tuple[int, int]:
    """Return the range of characters from the first to the last of `words`."""
    return words[0].start, words[-1].start + len(words[-1].text)


class Name(ABC):
    """An asked name. `keys` are its words, and `core` the indexes of those that identify it."""

    INNER_KEYS: ClassVar[frozenset[str]]  # Ordinary words that a record may have inside a name.

    def __init__(self, words: Sequence[Word], optional_keys: frozenset[str]) -> None:
        self.text = " ".join(word.text for word in words)
        self.keys = keys = [word.key for word in words]
        self.core = [index for index, key in enumerate(keys) if key not in optional_keys]
        if len(self.core) < 2:
            self.core = list(range(len(keys)))
        self._joined_text = "".join(keys)
        self._mentions: dict[str, Mention | None] = {}
        self._costs: dict[str, list[tuple[int, int]]] = {}
        self._required_indexes: list[int] | None = None
        # The words that each key spans, for one word and for several without spaces.
        self.joined_keys = {
            "".join(self.keys[start:stop]): range(start, stop)
            for start in range(len(self.keys))
            for stop in range(start + 1, min(start + MAX_JOINED_WORDS, len(self.keys)) + 1)
        }
        self._joined_key_list = " " + " ".join(self.joined_keys)

    @abstractmethod
    def list_synonyms(self, index: int) -> dict[str, int]:
        """Return the cost of each key that stands for word `index` without being spelled alike."""

    @abstractmethod
    def allows_misspelling(self, index: int) -> bool:
        """Return whether word `index` can match with a typing error or another transliteration."""

    @abstractmethod
    def compare_word(self, index: int, key: str) -> int | None:
        """Return the cost of the different `key` in the role of word `index`, or None."""

    @abstractmethod
    def list_required_groups(self, indexes: list[int]) -> tuple[list[int], list[int]]:
        """Return two subsets of `indexes`, the rarer first.

        A mention has a word of each, and two different words unless the subsets are equal.
        """

    @abstractmethod
    def requires_word(self, index: int) -> bool:
        """Return whether every mention has word `index`."""

    @abstractmethod
    def evaluate_links(self, words: Sequence[Word], links: Sequence[Link]) -> Mention | None:
        """Return the mention that `links` describe, unless the words around them contradict it."""

    def list_required_indexes(self) -> list[int]:
        """Return the words that every mention has."""
        if self._required_indexes is None:
            self._required_indexes = list(filter(self.requires_word, self.core))
        return self._required_indexes

    def find_mentions(self, text: str) -> Iterator[Mention]:
        """Yield the best reading of each run of `text` that is this name. The least is the best."""
        for start, end in self._list_runs(text):
            if (run := text[start:end]) not in (mentions := self._mentions):
                mentions[run] = self._read_run(run) if self._can_be_in(run) else None
            if mention := mentions[run]:
                yield Mention(*mention[:3], start + mention.start, start + mention.end)

    def clear_caches(self) -> None:
        """Drop what was remembered of texts. Another thread may be in `find_mentions`."""
        self._mentions, self._costs = {}, {}

    def _list_runs(self, text: str) -> Iterator[tuple[int, int]]:
        """Yield the spans between ordinary lower-case words that cannot be in the name."""
        start = end = position = 0
        for chunk in text.split(" "):
            key = _get_prose_key(chunk)
            if not key or key in self._joined_text:
                start, end = start if start < end else position, position + len(chunk)
            elif start < end and key not in self.INNER_KEYS:
                yield start, end
                start = end
            position += len(chunk) + 1
        if start < end:
            yield start, end

    def _can_be_in(self, run: str) -> bool:
        """Return whether `run` has a form of every required word. Most runs do not."""
        keys = list(filter(None, map(get_spelling_key, WORD.findall(run))))
        joined_text = "".join(keys)
        for index in self.list_required_indexes():
            if self.keys[index] not in joined_text:
                for key in set(keys):
                    if self.compare_word(index, key) is not None:
                        break
                else:
                    return False
        return True

    def _read_run(self, run: str) -> Mention | None:
        words, best = split_words(run), None
        for links in islice(self._list_alignments(words), MAX_ALIGNMENTS):
            if (mention := self.evaluate_links(words, links)) and (not best or mention < best):
                best = mention
                if best.cost == EXACT:
                    break
        return best

    def _list_alignments(self, words: Sequence[Word]) -> Iterator[list[Link]]:
        """Yield the greedy alignment from each word, and then its shorter prefixes."""
        for start in range(len(words)):
            links: list[Link] = []
            position = end = start
            while position < len(words) and position <= end + MAX_SKIPPED_WORDS * bool(links):
                if link := self._link_word(words, position, links):
                    links.append(link)
                    position = end = link.found.stop
                else:
                    position += 1
            while links:
                yield links
                links = links[:-1]

    def _link_word(self, words: Sequence[Word], position: int, links: list[Link]) -> Link | None:
        """Return the cheapest link from `words[position]` to words that `links` leave free."""
        used = {index for link in links for index in link.asked} if links else ()
        word, best = words[position], None
        if word.key in self.joined_keys or not word.is_prose:
            for cost, index in self._list_costs(word.key):
                if index not in used:
                    best = Link(range(index, index + 1), range(position, position + 1), cost)
                    break
        if (best and best.cost == EXACT) or " " + word.key not in self._joined_key_list:
            return best
        key = ""
        for stop, following in enumerate(
            words[position : position + MAX_JOINED_WORDS], position + 1
        ):
            key += following.key
            if (asked := self.joined_keys.get(key)) and not any(index in used for index in asked):
                return Link(asked, range(position, stop), MINOR)
        return best

    def _list_costs(self, key: str) -> list[tuple[int, int]]:
        if key not in (cache := self._costs):
            costs = [
                (EXACT if key == asked else self.compare_word(index, key), index)
                for index, asked in enumerate(self.keys)
            ]
            cache[key] = sorted((cost, index) for cost, index in costs if cost is not None)
        return cache[key]
