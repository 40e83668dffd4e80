"""Reads the sentences as canonical words."""

from fedanswer.member.disclosure import concepts
from fedanswer.member.disclosure.classifier import layout
from fedanswer.member.disclosure.classifier.layout import Word, Workspace
from fedanswer.member.native.hash_table import Entry, combine_keys, extend_key, find_slot
from fedanswer.member.native.structs import Buffer
from fedanswer.member.text.scanner.characters import (
    LOWER_CASE,
    ZERO,
    equals_literal,
    follows_digit,
    has_literal,
    is_alphanumeric,
    is_blank,
    is_digit,
    is_letter,
    is_lower,
    is_upper,
    precedes_digit,
    skip_alphanumerics,
    skip_digits,
    skip_letters,
)

MIN_CORRECTED_LENGTH = 5
MIN_TWO_EDIT_LENGTH = 8
_MIN_LETTER_COUNT = 3  # Of a word that digits may touch, as in "SAR4471".
_MIN_COMPONENT_LENGTH = 2
_STEM_LENGTH = 6
MAX_STEM_KEY = 256**_STEM_LENGTH
_MAX_ADDRESS_LENGTH = 64


def find_entry(scan: Workspace, key: int) -> Entry:
    return find_slot(scan.lexicon, layout.LEXICON_SLOT_COUNT, key)


def compute_key(text: Buffer, start: int, end: int) -> int:
    key = 0
    for index in range(start, end):
        key = extend_key(key, text[index])
    return key


def get_properties(scan: Workspace, start: int, end: int) -> int:
    """Return the properties of the word `text[start:end]`."""
    return find_entry(scan, compute_key(scan.text, start, end)).number


def collect_letters(text: Buffer, start: int, end: int) -> int:
    letters = 0
    for index in range(start, end):
        letters |= 1 << (text[index] & 31)
    return letters


def compute_stem_key(text: Buffer, start: int, end: int) -> int:
    """Return the key of the first letters before any inflection. All numbers have one stem."""
    if skip_letters(text, start) < end:
        return ZERO
    if end - start > 5 and has_literal(text, end - 3, b"ing"):
        end -= 3
    elif end - start > 4 and has_literal(text, end - 2, b"ed"):
        end -= 2
    else:
        end -= end - start > 3 and text[end - 1] in b"sS"
        end -= end - start > 3 and text[end - 1] in b"eE"
    return compute_key(text, start, min(end, start + _STEM_LENGTH))


def _is_near(scan: Workspace, start: int, end: int, first: int, last: int, max_edits: int) -> bool:
    """Return whether few enough edits or swaps turn `text[start:end]` into a spelling's range."""
    text, spellings = scan.text, scan.spellings
    while start < end and first < last and text[start] | LOWER_CASE == spellings[first]:
        start, first = start + 1, first + 1
    if start == end or first == last or max_edits == 0:
        return max(end - start, last - first) <= max_edits
    is_swap = text[start] | LOWER_CASE == spellings[first + 1] and start + 1 < end
    is_swap = is_swap and text[start + 1] | LOWER_CASE == spellings[first]
    return (
        _is_near(scan, start + 1 + is_swap, end, first + 1 + is_swap, last, max_edits - 1)
        or _is_near(scan, start + 1, end, first, last, max_edits - 1)
        or _is_near(scan, start, end, first + 1, last, max_edits - 1)
    )


def _correct_spelling(scan: Workspace, word: Word) -> None:
    text, index, initial = scan.text, 0, scan.text[word.start] | LOWER_CASE
    while scan.corrections[index].end:
        start, end = scan.corrections[index].start, scan.corrections[index].end
        max_edits = 2 if end - start >= MIN_TWO_EDIT_LENGTH else 1
        if (
            scan.spellings[start] == initial
            and abs(end - start - word.end + word.start) <= max_edits
        ):
            missing = scan.corrections[index].letters & ~collect_letters(text, word.start, word.end)
            missing &= missing - 1  # Two edits remove at most two letters.
            if not missing & missing - 1 and _is_near(
                scan, word.start, word.end, start, end, max_edits
            ):
                word.key = compute_key(scan.spellings, start, end)
                word.stem_key = compute_stem_key(scan.spellings, start, end)
                word.wildcard_key = _find_wildcard(scan, scan.spellings, start, end)
                return
        index += 1


def _find_wildcard(scan: Workspace, text: Buffer, start: int, end: int) -> int:
    """Return the key of the longest "prefix*" that `text[start:end]` matches, or else 0."""
    if end - start < layout.MIN_STEM_LENGTH:
        return 0
    key, found = compute_key(text, start, start + layout.MIN_STEM_LENGTH), 0
    lengths = find_entry(scan, key).number >> layout.STEM_SHIFT + layout.MIN_STEM_LENGTH
    index = start + layout.MIN_STEM_LENGTH
    while lengths and index <= end:
        if lengths & 1:
            found = find_entry(scan, extend_key(key, layout.WILDCARD)).key or found
        key, lengths, index = extend_key(key, text[index]), lengths >> 1, index + 1
    return found


def _is_opaque(text: Buffer, start: int, end: int) -> bool:
    """Return whether a word is in an internet address, a code ("TS-0157-GJ") or "Agent:"."""
    if text[end] in b":" and equals_literal(text, start, end, b"agent"):
        return True
    if end - start <= 3 and (follows_digit(text, start, b"-/") or precedes_digit(text, end, b"-/")):
        return True
    if text[start - 1] in b"@" or (
        text[start - 1] in b"." and is_lower(text[start]) and is_lower(text[start - 3])
    ):
        return True
    while end - start < _MAX_ADDRESS_LENGTH and not (is_blank(text[end]) or text[end] in b"@"):
        end += 1
    return text[end] in b"@"


def _add_word(scan: Workspace, start: int, end: int, key: int, sentence: int) -> None:
    entry, text = find_entry(scan, key), scan.text
    if entry.number & layout.SKIPPED:
        return
    word = scan.words[scan.word_count]
    scan.word_count += 1
    word.start, word.end, word.key, word.sentence = start, end, key, sentence
    word.concepts = word.is_explained = word.stem_key = 0
    is_separate = is_blank(text[start - 1]) and is_blank(text[end])
    word.is_opaque = not is_separate and _is_opaque(text, start, end)
    is_plain = entry.key != 0 and not entry.number & layout.MATCHES_WILDCARD
    word.wildcard_key = 0 if is_plain else _find_wildcard(scan, text, start, end)
    if not (entry.key or word.wildcard_key) and end - start >= MIN_CORRECTED_LENGTH:
        _correct_spelling(scan, word)
        entry = find_entry(scan, word.key) if word.key != key else entry
    word.own_concepts, word.properties = entry.flags, entry.number
    if word.wildcard_key:
        word.own_concepts |= find_entry(scan, word.wildcard_key).flags


def _find_component_end(text: Buffer, start: int, end: int) -> int:
    """Return the end of the word at `start` in camel case: "is", "SAR" or "Filed"."""
    index = start + 1
    while index < end and not (
        is_upper(text[index])
        and (is_lower(text[index - 1]) or (is_lower(text[index + 1]) and index + 2 < end))
    ):
        index += 1
    return index


def _starts_topic(scan: Workspace, start: int, end: int) -> bool:
    """Return whether the words in camel case from `start` begin with a topic's name."""
    text, prefix, found = scan.text, 0, 0
    while start < end and not found & concepts.NAMED_TOPICS:
        last = _find_component_end(text, start, end)
        key, wildcard = compute_key(text, start, last), _find_wildcard(scan, text, start, last)
        if prefix:
            key, wildcard = combine_keys(prefix, key), wildcard and combine_keys(prefix, wildcard)
        entry = find_entry(scan, key)
        found = entry.flags | (wildcard and find_entry(scan, wildcard).flags)
        prefix, start = key, last if entry.number & layout.PHRASE_PREFIX else end
    return found & concepts.NAMED_TOPICS != 0


def _add_compound(scan: Workspace, start: int, end: int, key: int, sentence: int) -> bool:
    """Add the words of "GrandJurySubpoena". Return false unless they name a topic."""
    text, first, has_topic = scan.text, start, False
    if _find_component_end(text, start, end) == end or skip_letters(text, start) < end:
        return False
    while first < end:
        last = _find_component_end(text, first, end)
        if last - first < _MIN_COMPONENT_LENGTH:  # Random letters.
            return False
        has_topic, first = has_topic or _starts_topic(scan, first, end), last
    if not has_topic or find_entry(scan, key).key:
        return False
    while start < end:
        last = _find_component_end(text, start, end)
        _add_word(scan, start, last, compute_key(text, start, last), sentence)
        start = last
    return True


def split_words(scan: Workspace) -> None:
    """Fill `scan.words`, and append a sentence whose `word_start` is their count."""
    text, scan.word_count = scan.text, 0
    for index in range(scan.sentence_count):
        position, limit = scan.sentences[index].start, scan.sentences[index].end
        scan.sentences[index].word_start = scan.word_count
        while position < limit:
            start, key, cases = position, 0, LOWER_CASE
            while is_letter(text[position]):
                key = extend_key(key, text[position])
                cases &= text[position + 1] | LOWER_CASE * (not is_letter(text[position + 1]))
                position += 1
            end = position
            if is_alphanumeric(text[position]):
                end = last = position = skip_alphanumerics(text, position)
                first = skip_digits(text, start)
                while last > first and is_digit(text[last - 1]):
                    last -= 1
                if last - first >= _MIN_LETTER_COUNT:
                    start, end = first, last
                key, cases = compute_key(text, start, end), 0
            has_inner_capital = not cases
            if end > start and not (
                has_inner_capital and _add_compound(scan, start, end, key, index)
            ):
                _add_word(scan, start, end, key, index)
            position += 1
    scan.sentences[scan.sentence_count].word_start = scan.word_count
