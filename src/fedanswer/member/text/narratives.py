"""Division of a long question into its request, its details and its ranking words.

Each distinct chunk (a span between whitespace) is classified once, and only the few sentences that
can hold an identifier or a name are parsed (journal/independent-text-evaluation.md).
"""

import re
from collections.abc import Iterable
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

from fedanswer.member.text import filing, gazetteer, lexicon, vocabulary
from fedanswer.member.text.question import classify_token, get_ranking_keys, split_sentences
from fedanswer.member.text.terms import MIN_IDENTIFIER_LENGTH
from fedanswer.member.text.tokens import Token, scan_tokens
from fedanswer.member.text.vocabulary import Word, WordClass

MIN_NARRATIVE_WORDS = 45
MIN_TOPIC_WORDS = 12
CONTEXT_WORDS = 5

# Chunk classes, in ascending precedence. Two mention parts, at most one chunk apart, are a mention.
_OTHER, _FUNCTION_WORD, _TOPIC_WORD, _REQUEST_WORD = "abcd"
_MENTION_PART, _FILING_TRIGGER, _MENTION = "efg"
_ONE_MENTION = f"(?:{_MENTION}|{_MENTION_PART}.?{_MENTION_PART})"
_MENTION_SPAN = re.compile(f"{_ONE_MENTION}(?:.*{_ONE_MENTION})?")
_PROSE_WORDS = lexicon.FUNCTION_WORDS | vocabulary.FOREIGN_FUNCTION_WORDS | {"xxxx"}
_MENTION_WORDS = gazetteer.LEGAL_FORMS | {"dot", "named"}

# Each match of _REQUEST contains one of these words.
_REQUEST_WORDS = vocabulary.REQUEST_WORDS | {"member", "else", "across", "books", "systems"}
_REQUEST = re.compile(
    r"""\b(?:(?:has|have|does|did|is|if|whether|can|could)\ any(?:one|body)
    | any(?:one|body)\ (?:else\ )?(?:seen|have|know|got)
    | (?:which|any|other|what)\ (?:members?|banks|institutions)(?=.{0,300}\?) | who\ else
    | any\ (?:hits|matches) | (?:who\ has|have\ you|you\ have)\ (?:ever\ )?(?:seen|come\ across)
    | (?:in|search|check)\ your\ (?:records|books|systems) | (?:^|please\ )search\ for)\b""",
    re.IGNORECASE | re.VERBOSE,
)
_PARTY_NOUNS = (
    vocabulary.IDENTIFIER_LABELS | vocabulary.SUBJECT_ROLES | {"customer", "man", "woman"}
)
_PARTY_REFERENCE = re.compile(
    rf"\b(?:(?:this|that|these|those) (?:{'|'.join(sorted(_PARTY_NOUNS - {'case', 'claim'}))})s?"
    r"|(?:seen|know|on|with) (?:him|her))\b",
    re.IGNORECASE,
)
_PATTERN_REFERENCE = re.compile(
    r"\b(?:patterns?|similar|scams?|schemes?|scripts?|typology|modus|resembl\w+|like (?:this|it)"
    r"|(?:kind|sort|type) of)\b",
    re.IGNORECASE,
)


class Narrative(NamedTuple):
    """The parts of a long question, without its filing statements."""

    request: str  # The sentences that address the consortium.
    details: str  # The other sentences that may hold an identifier or a name.
    ranking_keys: list[str]  # Of all sentences, in order.

    @property
    def asks_about_pattern(self) -> bool:
        """Whether the request is like "has anyone seen something similar?"."""
        return _PATTERN_REFERENCE.search(self.request) is not None

    @property
    def asks_about_party(self) -> bool:
        """Whether the request is like "has anyone seen this account?"."""
        return _PARTY_REFERENCE.search(self.request) is not None and not self.asks_about_pattern

    def __repr__(self) -> str:
        return "Narrative(...)"


def parse_narrative(text: str) -> Narrative | None:
    """Return the parts of the normalized `text`, or None if it is short, a list or boilerplate."""
    if len(text.split(maxsplit=MIN_NARRATIVE_WORDS)) < MIN_NARRATIVE_WORDS:
        return None
    chunks = text.lower().split()
    if sum(map(_PROSE_WORDS.__contains__, chunks)) * 32 < len(chunks):  # Far from `is_prose`.
        return None
    requests, details, all_classes = [], [], ""
    ranking_keys: list[str] = []
    for sentence in split_sentences(text):
        classes, keys = _classify_sentence(sentence)
        if _FILING_TRIGGER in classes or _MENTION in classes:
            sentence = filing.remove_filing_statements(sentence)
            classes, keys = _classify_sentence(sentence)
        ranking_keys += keys
        all_classes += classes
        if _REQUEST_WORD in classes and _REQUEST.search(sentence.strip()):
            requests.append(sentence)
        elif match := _MENTION_SPAN.search(classes):
            skipped_before = max(0, match.start() - CONTEXT_WORDS)
            skipped_after = max(0, len(classes) - match.end() - CONTEXT_WORDS)
            details.append(sentence.split(None, skipped_before)[-1].rsplit(None, skipped_after)[0])
    is_prose = all_classes.count(_FUNCTION_WORD) * 8 > len(all_classes)
    if not is_prose or all_classes.count(_TOPIC_WORD) < MIN_TOPIC_WORDS:
        return None
    return Narrative("".join(requests), " ;\n".join(details), ranking_keys)


def _classify_sentence(sentence: str) -> tuple[str, Iterable[str]]:
    """Return one class character for each chunk of `sentence`, and its ranking keys."""
    classes, keys = zip(*map(_classify_chunk, sentence.split() or "."), strict=True)
    return "".join(classes), chain.from_iterable(keys)


@lru_cache(maxsize=1 << 15)
def _classify_chunk(chunk: str) -> tuple[str, tuple[str, ...]]:
    ranking_keys: list[str] = []
    classes = [_FILING_TRIGGER if filing.has_trigger_word(chunk) else _OTHER]
    for token in scan_tokens(chunk):
        word = classify_token(token)
        if word.word_class >= WordClass.LABEL:
            ranking_keys += get_ranking_keys(token)
        is_handle = token.kind == "word" and ("_" in token.text or chunk[0] in "@$")
        classes.append(_MENTION if is_handle else _get_token_class(token, word))
    if classes.count(_MENTION_PART) > 1:  # "ZX/4471/KQ"
        classes.append(_MENTION)
    return max(classes), tuple(ranking_keys)


def _get_token_class(token: Token, word: Word) -> str:
    key = token.key
    if token.kind == "code" or key in lexicon.DIGIT_WORDS:
        return _MENTION if len(key) >= MIN_IDENTIFIER_LENGTH else _MENTION_PART
    if token.kind != "word":
        return _MENTION if token.kind in ("email", "url", "ip") else _OTHER
    if word.word_class == WordClass.GIVEN_NAME or key in _MENTION_WORDS:
        return _MENTION
    if key in _REQUEST_WORDS:
        return _REQUEST_WORD
    is_name = word.word_class >= WordClass.UNLISTED or key in gazetteer.AMBIGUOUS_NAMES
    if is_name and token.text[0].isupper():
        return _MENTION_PART
    if word.word_class == WordClass.FUNCTION or key in vocabulary.FOREIGN_FUNCTION_WORDS:
        return _FUNCTION_WORD
    return _TOPIC_WORD if word.is_topic else _OTHER
