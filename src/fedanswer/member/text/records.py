"""The analysis of one chunk: a span of text between whitespace.

Its result is a *record* of 64-bit values: a header of flags, then the chunk's terms.
"""

import re
import struct
from collections.abc import Sequence
from functools import lru_cache
from itertools import chain

from fedanswer.member.text import filing, lexicon, masking
from fedanswer.member.text.dictation import DICTATION_WORDS, SCALE_WORDS
from fedanswer.member.text.gazetteer import (
    AMBIGUOUS_GIVEN_NAMES,
    AMBIGUOUS_NAMES,
    GIVEN_NAMES,
    NAME_PARTICLES,
    SURNAMES,
)
from fedanswer.member.text.normalization import MAIL_PROVIDERS, normalize_text
from fedanswer.member.text.terms import AUXILIARY_BIT, get_code_keys, get_indexed_keys, hash_key
from fedanswer.member.text.tokens import (
    Token,
    get_group_key,
    is_group,
    is_iban_prefix,
    is_long_code,
    scan_tokens,
)

# The header's low bits are the chunk's digit count. Flags are integers because IntFlag operations
# cost more than the rest of a cache miss.
DIGIT_COUNT = 0x3F
COMPOUND_PART = 1 << 6
NAME_SUFFIX = 1 << 7
TERMINATOR = 1 << 8  # Ends a sentence.
ABBREVIATION = 1 << 9  # Ends a sentence only before an OPENER.
OPENER = 1 << 10  # A capitalized word that is unlikely to continue a name.
CLAUSE_END = 1 << 11
LINE_LABEL = 1 << 12  # A bullet, a speaker or a field name.
CAPITALIZED = 1 << 13
PROPER = 1 << 14  # Capitalized and not a common word.
STOP_WORD = 1 << 15
FUNCTION_WORD = 1 << 16
NEGATION = 1 << 17
JOINS_LEFT = 1 << 18  # Can continue a spaced identifier.
JOINS_RIGHT = 1 << 19
LONG_CODE = 1 << 20
IBAN_PREFIX = 1 << 21
FILING_TRIGGER = 1 << 22
MASKING_LABEL = 1 << 23
ADDRESS_SEPARATOR = 1 << 24  # The "dot", "[at]" or mail provider of a spelled address.
TAX_ID = 1 << 25
GIVEN_NAME = 1 << 26  # Can be a first or middle name, and has no punctuation after it.
DICTATION_WORD = 1 << 27
SCALE_WORD = 1 << 28  # "Hundred", "thousand" or "million".
ORDINARY_NAME = 1 << 29  # Starts or ends with an English word that is also a name.
ORDINARY_GIVEN_NAME = 1 << 30
NAME_FIELD = 1 << 31

_CLOSERS = "\"')]}*"
_WORD_FLAGS = (
    (lexicon.STOP_WORDS, STOP_WORD),
    (lexicon.FUNCTION_WORDS, FUNCTION_WORD),
    (lexicon.NEGATIONS, NEGATION),
    (DICTATION_WORDS, DICTATION_WORD),
    (SCALE_WORDS, SCALE_WORD),
    (frozenset(["name", "surname"]), NAME_FIELD),
    (frozenset(["jr", "sr", "ii", "iii"]), NAME_SUFFIX),
    (frozenset(chain(*lexicon.COMPOUNDS.values())), COMPOUND_PART),
)
_EDGE_FLAGS = dict.fromkeys(AMBIGUOUS_NAMES, ORDINARY_NAME) | dict.fromkeys(
    AMBIGUOUS_GIVEN_NAMES, ORDINARY_NAME | ORDINARY_GIVEN_NAME
)
_PLAIN_CHUNK = re.compile(
    rb"(?:([A-Za-z][a-z]{4,}+)|(\d{9,}+|\d{2,5}+(?:-\d{2,5}+)++)"
    rb"|\$([1-9]\d{0,2}(?:,\d{3})?\.\d\d))([.,]?)"
)
FLAGGED_WORDS = frozenset(_EDGE_FLAGS).union(
    *[words for words, _ in _WORD_FLAGS],
    lexicon.COMPOUNDS,
    lexicon.HONORIFICS,
    lexicon.ABBREVIATIONS,
    lexicon.DIGIT_WORDS,
    filing.TRIGGER_WORDS,
    masking.LABEL_WORDS,
    GIVEN_NAMES,
)
_NAME_WORDS = GIVEN_NAMES | SURNAMES | AMBIGUOUS_NAMES | NAME_PARTICLES
_ENDING_FLAGS = {b"": 0, b".": TERMINATOR, b",": CLAUSE_END}
_DIGITS_TO_NINES = bytes.maketrans(b"012345678", b"999999999")
_pack_term = struct.Struct("<QQ").pack
_ADDRESS_SEPARATORS = frozenset([b"dot", b"[dot]", b"(dot)", b"[.]", b"@", b"[at]", b"(at)"])


def encode_record(header: int, text: str, tokens: Sequence[Token]) -> bytes:
    """Return the record with `header` and the terms of `tokens`, which were scanned from `text`."""
    positional, auxiliary = get_indexed_keys(text, tokens)
    terms = [*map(hash_key, positional), *[hash_key(key) | AUXILIARY_BIT for key in auxiliary]]
    return struct.pack(f"<Q{len(terms)}Q", header, *terms)


def _get_punctuation_flags(text: str, last: Token | None) -> int:
    ending = text.rstrip(_CLOSERS)[-1:]
    if ending == "." and last is not None and last.kind == "word" and text[last.end] == ".":
        if last.key in lexicon.HONORIFICS:
            return 0
        is_initial = len(last.key) == 1 or last.text[-2:-1] == "."
        return ABBREVIATION if is_initial or last.key in lexicon.ABBREVIATIONS else TERMINATOR
    # A heading such as "SAR narrative:" is a sentence, so that dropping it keeps the facts.
    is_heading = ending == ":" and last is not None and last.key in ("narrative", "summary")
    if is_heading or ending in (".", "!", "?"):
        return TERMINATOR
    if ending in (",", ";"):
        return CLAUSE_END
    return LINE_LABEL if ending == ":" or last is None or text[0] == "[" else 0


def _get_flags(text: str, tokens: Sequence[Token]) -> int:
    if not tokens:
        flags = _get_punctuation_flags(text, None)
        if text in ("-", "/", "+", "|", ":", "(", ")", "\u2022"):
            return flags | JOINS_LEFT | JOINS_RIGHT
        return flags | STOP_WORD if text == "&" else flags
    first, last = tokens[0], tokens[-1]
    suffix = text[last.end :]
    flags = _get_punctuation_flags(text, last) if suffix else 0
    flags |= _EDGE_FLAGS.get(first.key, 0) | _EDGE_FLAGS.get(last.key, 0)
    if first.kind == "url" and first.parts[0] in MAIL_PROVIDERS:
        flags |= ADDRESS_SEPARATOR
    digit_count = 0
    for token in tokens:
        key = get_group_key(token)
        if key.isdigit():
            digit_count += len(key)
            continue
        if not key.isalpha():
            digit_count += sum(map(str.isdigit, key))
        words = [part.rstrip("0123456789") for part in token.parts]
        if not filing.TRIGGER_WORDS.isdisjoint(words):
            flags |= FILING_TRIGGER
        if not masking.LABEL_WORDS.isdisjoint(words):
            flags |= MASKING_LABEL
    if digit_count >= 4 and masking.may_hold_tax_id(text):
        flags |= TAX_ID
    is_name = last.kind == "word" and (last.text[0].isupper() or last.key in GIVEN_NAMES)
    is_nickname = text[0] + suffix in ('""', "''", "()")
    if is_name and (is_nickname or (not suffix and lexicon.may_be_given_name(last.key))):
        flags |= GIVEN_NAME
    if first.kind == "word":
        for vocabulary, flag in _WORD_FLAGS:
            if first.key in vocabulary:
                flags |= flag
        if first.parts[0] in DICTATION_WORDS and first.parts[-1] in lexicon.DIGIT_WORDS:
            flags |= DICTATION_WORD  # "forty-eight"
        if len(first.key) == 1 and first.text.isupper():  # "A" and "I" may be initials.
            flags &= ~STOP_WORD
        if first.text[0].isupper():
            is_compound = len(first.parts) > 1 and first.text[1:].islower()  # "Co-owner"
            is_common = lexicon.is_common_word(first.parts[-1] if is_compound else first.key)
            is_abbreviation = first.key in lexicon.ABBREVIATIONS or (
                len(first.key) == 3 and first.text.isupper()  # "ORIG", "DOB"
            )
            is_common |= is_abbreviation and first.key not in _NAME_WORDS
            flags |= CAPITALIZED if is_common else CAPITALIZED | PROPER
            if first.key in lexicon.SENTENCE_OPENERS and suffix != ".":
                flags |= OPENER
    elif is_long_code(first):
        flags |= LONG_CODE
    if text[: first.start] in ("", "(", "-", "#") and is_group(first):
        flags |= JOINS_LEFT
    if suffix in ("", ")", "-") or (suffix == "," and last.key in lexicon.DIGIT_WORDS):
        if is_group(last):
            flags |= JOINS_RIGHT
        if len(last.key) == 4 and is_iban_prefix(last.key):
            flags |= IBAN_PREFIX
    return flags | min(digit_count, DIGIT_COUNT)


def analyze_chunk(chunk: bytes) -> bytes:
    """Return the record of `chunk`, directly for the three kinds that most new chunks are."""
    match = _PLAIN_CHUNK.fullmatch(chunk)
    if match is None:
        return tokenize_chunk(chunk)
    word, number, amount, ending = match.groups()
    if word:
        key, header = word.decode().lower(), _ENDING_FLAGS[ending]
        if key in FLAGGED_WORDS:
            return tokenize_chunk(chunk)
        if not word.islower():
            header |= CAPITALIZED if lexicon.is_common_word(key) else CAPITALIZED | PROPER
            header |= OPENER * (key in lexicon.SENTENCE_OPENERS and ending != b".")
            header |= GIVEN_NAME * (not ending and lexicon.may_be_given_name(key))
        return _pack_term(header, hash_key(key))
    if amount:
        key = amount.replace(b",", b"").rstrip(b"0").removesuffix(b".").decode()
        header = _ENDING_FLAGS[ending] or JOINS_RIGHT
        return _pack_term(header | len(key.replace(".", "")), hash_key(key))
    key = number.replace(b"-", b"").decode()
    # Nine or ten digits have no other key.
    if len(key) < 9 or (len(key) > 10 and len(get_code_keys(key, has_plus=False)) > 1):
        return tokenize_chunk(chunk)
    return _pack_term(_get_number_header(chunk.translate(_DIGITS_TO_NINES)), hash_key(key))


@lru_cache(maxsize=1024)
def _get_number_header(shape: bytes) -> int:
    return int.from_bytes(tokenize_chunk(shape)[:8], "little")


def tokenize_chunk(chunk: bytes) -> bytes:
    """Return the record of any `chunk`. It defines the result that `analyze_chunk` must equal."""
    if chunk.lower() in _ADDRESS_SEPARATORS:
        text = chunk.decode()
        tokens, flags = scan_tokens(text), ADDRESS_SEPARATOR
    else:
        text = normalize_text(chunk.decode())
        tokens = scan_tokens(text)
        flags = _get_flags(text, tokens)
    return encode_record(flags, text, tokens)
