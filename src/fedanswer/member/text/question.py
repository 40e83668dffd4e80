"""A tokenized question, and the mentions of identifiers and names that are found in it."""

import re
import sys
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.search import MAX_IDENTIFIERS
from fedanswer.member.text import lexicon, vocabulary
from fedanswer.member.text.gazetteer import NAME_PARTICLES
from fedanswer.member.text.terms import get_bigrams
from fedanswer.member.text.tokens import Token, scan_tokens
from fedanswer.member.text.vocabulary import Word, WordClass, classify_word

# Values of `Mention.max_topic_words`.
ALWAYS = sys.maxsize
PROBABLE = 8
NEVER = -1

# A question with more topic words is neither a lookup nor an allowed list of names.
MAX_LOOKUP_WORDS = 8 * MAX_IDENTIFIERS

Phrase = tuple[str, ...]

_NOT_A_WORD = Word(WordClass.COMMON, is_fraud_word=False, is_topic=True)
_NUMBER = Word(WordClass.COMMON, is_fraud_word=False, is_topic=False)
_FUNCTION_WORD = Word(WordClass.FUNCTION, is_fraud_word=False, is_topic=False)
_FOREIGN_NAME = Word(WordClass.UNLISTED, is_fraud_word=False, is_topic=True)
_GIVEN_NAME = Word(WordClass.GIVEN_NAME, is_fraud_word=False, is_topic=True)
_REQUEST_PHRASE = re.compile(
    r"\b(?=['abceflrstw])"  # The lookahead only saves time.
    r"(?:any(?:thing)? similar|(?:any|which)(?: other)? member|(?:come|came|run|ran) across"
    r"|(?:am|are|'m|'re) (?:investigating|reviewing|seeing)|looking for|wh(?:o|ere) else"
    r"|(?:come|shown|turned) up\?|any (?:evidence|reports|history|intel|info|of you)"
    r"|(?:first|ever|been|who) reported|(?:background|thoughts) on|the (?:deal|story) with"
    r"|tell me (?:more )?about|legit\?|show me|case notes|call transcripts)",
    re.IGNORECASE,
)
_SENTENCE_END = re.compile(r"[.!?]\S{0,2}\s|\n")
_SENTENCE_BOUNDARY = re.compile(
    r"[.?!\n](?:(?<=[?!])(?=\s)|(?<=\n)(?=\r?\n)"
    r"|(?:(?<=[a-z\d]{3}\.)|(?<=[A-Z]{4}\.)|(?<=\W\.))(?<!(?i:susp|acct)\.)(?=\s{1,3}[A-Z]))"
)


@dataclass(slots=True, repr=False)
class Mention:
    """Tokens `first:last`, which may be an identifier or a name, and its alternative key phrases.

    A mention restricts the search if the question has at most `max_topic_words` other words that
    describe a topic. Otherwise it is a detail of a pattern, and its words only rank. If all
    mentions have `is_optional`, their holders match and so do the members that match the pattern.
    """

    first: int
    last: int
    phrases: list[Phrase]
    max_topic_words: int
    is_optional: bool = False


@dataclass(slots=True, repr=False)
class Question:
    """Normalized `text` with its parallel `tokens`, `keys` and `words`."""

    text: str
    tokens: list[Token]
    keys: list[str]
    words: list[Word]
    is_narrative: bool
    is_english: bool
    # It addresses the consortium or uses banking vocabulary, unlike a general-knowledge question.
    is_investigative: bool

    def get_key(self, index: int) -> str:
        """Return the key of token `index`, or an empty string outside the question."""
        return self.keys[index] if 0 <= index < len(self.keys) else ""

    def get_separator(self, index: int) -> str:
        """Return the text between token `index` and its predecessor."""
        start = self.tokens[index - 1].end if index else 0
        return self.text[start : self.tokens[index].start if index < len(self.tokens) else None]

    def get_text(self, first: int, last: int) -> str:
        """Return the text of tokens `first:last`."""
        return self.text[self.tokens[first].start : self.tokens[last - 1].end]

    def get_token_range(self, start: int, end: int) -> range:
        """Return the indices of the tokens that begin in `text[start:end]`."""
        return range(
            *[
                bisect_left(self.tokens, offset, key=lambda token: token.start)
                for offset in (start, end)
            ]
        )

    def starts_sentence(self, index: int) -> bool:
        """Return whether token `index` is the first of a sentence or a line."""
        return index == 0 or _SENTENCE_END.search(self.get_separator(index)) is not None


def get_indices(mentions: Sequence[Mention]) -> set[int]:
    """Return the indices of the tokens of `mentions`."""
    return {index for mention in mentions for index in range(mention.first, mention.last)}


def collect_mentions(mentions: Iterable[Mention | None]) -> list[Mention]:
    """Return `mentions` without None. Refuse early once they are far over MAX_IDENTIFIERS."""
    collected, certain = [], set()
    for mention in filter(None, mentions):
        collected.append(mention)
        if mention.max_topic_words == ALWAYS:
            certain.add(mention.phrases[0])
            if len(certain) > 2 * MAX_IDENTIFIERS:
                message = f"question has over {2 * MAX_IDENTIFIERS} identifiers"
                raise RefusalError(
                    "too_many_identifiers", f"{message}; the limit is {MAX_IDENTIFIERS}."
                )
    return collected


def get_ranking_keys(token: Token) -> Sequence[str]:
    """Return the keys by which `token` ranks passages."""
    if token.kind == "unspaced":
        return get_bigrams(token.key) or [token.key]
    if len(token.parts) == 1 or token.key.isdigit():
        return () if token.key in lexicon.STOP_WORDS else (token.key,)
    return [part for part in token.parts if part not in lexicon.FUNCTION_WORDS]


def split_sentences(text: str) -> list[str]:
    """Return the sentences of `text`, whose concatenation is `text`."""
    offsets = [0, *[match.end() for match in _SENTENCE_BOUNDARY.finditer(text)], len(text)]
    return [text[start:end] for start, end in pairwise(offsets)]


def parse_question(text: str, is_narrative: bool = False) -> Question:
    """Return the classified tokens of the normalized `text`, a request or a narrative's details."""
    tokens = scan_tokens(text)
    keys = [token.key for token in tokens]
    words = [
        classify_word(t.key) if t.kind == "word" and t.text == t.key else classify_token(t)
        for t in tokens
    ]
    foreign_words = vocabulary.FOREIGN_FUNCTION_WORDS.intersection(keys)
    is_english = len(foreign_words) < 2 or _is_english(keys, words, foreign_words)
    if not is_english:
        words = [
            _FUNCTION_WORD if k in foreign_words else w for k, w in zip(keys, words, strict=True)
        ]
    is_investigative = (
        is_narrative
        or sum([word.investigative_weight for word in words]) >= 2
        or has_request_phrase(text)
    )
    return Question(text, tokens, keys, words, is_narrative, is_english, is_investigative)


def has_request_phrase(text: str) -> bool:
    """Return whether `text` addresses the consortium with a phrase such as "who else"."""
    return _REQUEST_PHRASE.search(text) is not None


def classify_token(token: Token) -> Word:
    """Classify `token`, and a compound such as "mule-account" by its parts unless it is listed."""
    if token.kind != "word":
        if token.key in vocabulary.BOILERPLATE:
            return classify_word(token.key)
        is_number = token.key.isdigit() or (len(token.key) <= 4 and token.key[0].isdigit())  # "2nd"
        return _NUMBER if is_number else _NOT_A_WORD
    if token.text in ("Mo", "Ty"):  # Not "MO" for modus operandi, or "ty" for thank you.
        return _GIVEN_NAME
    word = classify_word(token.key)
    if not token.text.isascii() and WordClass.COMMON <= word.word_class <= WordClass.DERIVED:
        return _FOREIGN_NAME  # "Şide" is not "side".
    if len(token.parts) == 1 or word.word_class < WordClass.DERIVED:
        return word
    parts = [classify_word(part) for part in token.parts]
    if any(part.word_class >= WordClass.UNLISTED for part in parts):
        return word
    weight = max(part.investigative_weight for part in parts)
    return Word(WordClass.COMMON, any(part.is_fraud_word for part in parts), True, weight)


def _is_english(keys: list[str], words: list[Word], foreign_words: frozenset[str]) -> bool:
    english_words = {
        k for k, w in zip(keys, words, strict=True) if w.word_class == WordClass.FUNCTION
    }
    return foreign_words <= NAME_PARTICLES or len(english_words) >= len(foreign_words)
