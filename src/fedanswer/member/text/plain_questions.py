"""A direct reading of short questions in which no word can start a mention, filter or rewrite.

It needs one cache lookup per word, and its result equals that of the general path.
"""

import re
from functools import lru_cache
from typing import NamedTuple

from fedanswer.member.text import filing, lexicon, vocabulary
from fedanswer.member.text.companies import COMPANY_ENDINGS
from fedanswer.member.text.mentions import NAME_CUES
from fedanswer.member.text.question import has_request_phrase
from fedanswer.member.text.request_frames import find_frame
from fedanswer.member.text.vocabulary import WordClass, classify_word

MAX_LENGTH = 200
MAX_WORDS = 24

# Kinds of chunk: a listed word in lower or title case, a short code, or anything else.
_WORD, _TITLE, _CODE, _OTHER = "wtcx"
# Each of four short codes is a topic word to the others, so they only rank.
_PLAIN_KINDS = re.compile(f"{_TITLE}?{_WORD}*|{_CODE}{{4,}}")
_CHUNK = re.compile(r"([A-Za-z][a-z]*)[,.?]?|[a-w]\d{5}")
_CUE_WORDS = NAME_CUES.union(
    COMPANY_ENDINGS,
    filing.TRIGGER_WORDS,
    lexicon.DIGIT_WORDS,
    vocabulary.FOREIGN_FUNCTION_WORDS,
    ["dot", "last", "past", "mo", "name", "ty", "union", "unions"],
    "bcdefghjklmnopqrstuvwxyz",  # Initials.
)


class _Chunk(NamedTuple):
    kind: str
    key: str = ""
    investigative_weight: int = 0
    # Its ranking key, if it has one, in an investigative question and in any other.
    investigative_key: str = ""
    general_key: str = ""


def read_plain_question(text: str) -> tuple[list[str], bool] | None:
    """Return the ranking keys of `text` and whether it is investigative, or None if not plain."""
    chunks = text.split(" ") if len(text) <= MAX_LENGTH else []
    if not 0 < len(chunks) <= MAX_WORDS or "bank " in text:  # "Which bank" means "which member".
        return None
    kinds, all_keys, weights, investigative_keys, general_keys = zip(
        *map(_classify_chunk, chunks), strict=True
    )
    if not _PLAIN_KINDS.fullmatch("".join(kinds)):
        return None
    is_investigative = sum(weights) >= 2 or (kinds[0] != _CODE and has_request_phrase(text))
    if is_investigative:
        frame = find_frame(all_keys, lambda index: chunks[index - 1][len(all_keys[index - 1]) :])
        keys = [key for index, key in enumerate(investigative_keys) if key and index not in frame]
    else:
        keys = list(filter(None, general_keys))
    return (keys, is_investigative) if keys else None


@lru_cache(maxsize=1 << 15)
def _classify_chunk(chunk: str) -> _Chunk:
    match = _CHUNK.fullmatch(chunk)
    if match is None:
        return _Chunk(_OTHER)
    if match[1] is None:
        return _Chunk(_CODE, general_key=chunk)
    key = match[1].lower()
    word = classify_word(key)
    if word.word_class > WordClass.WELL_KNOWN or key in _CUE_WORDS:
        return _Chunk(_OTHER)
    return _Chunk(
        _WORD if key == match[1] else _TITLE,
        key,
        word.investigative_weight,
        key if word.word_class >= WordClass.LABEL else "",
        key if word.word_class >= WordClass.BOILERPLATE else "",
    )
