"""Finds the concepts of each word and sentence."""

from fedanswer.member.disclosure import concepts
from fedanswer.member.disclosure.classifier import layout
from fedanswer.member.disclosure.classifier.layout import Workspace
from fedanswer.member.disclosure.classifier.words import find_entry
from fedanswer.member.native.hash_table import combine_keys
from fedanswer.member.native.structs import Buffer
from fedanswer.member.text.scanner.characters import has_literal, is_letter, skip_letters


def _add_match(scan: Workspace, first: int, last: int, found: int) -> None:
    if not found:
        return
    words = scan.words
    scan.sentences[words[first].sentence].possible_concepts |= found
    if scan.match_count >= layout.MATCHES_PER_CHARACTER * scan.length:
        return
    if words[first].is_opaque or words[first].sentence != words[last].sentence:
        found &= concepts.TOPICS
    match = scan.matches[scan.match_count]
    match.first, match.last, match.concepts = first, last, found
    scan.match_count += 1
    for index in range(first, last + 1 if found & concepts.ORDINARY else first):
        words[index].is_explained = True


def _match_phrases(scan: Workspace, first: int) -> None:
    """Add the longer phrases that start at word `first`. A line break may divide one."""
    words, key = scan.words, scan.words[first].key
    for last in range(first + 1, scan.word_count):
        word, previous = words[last], words[last - 1]
        if word.sentence != previous.sentence and word.start > previous.end + 1:
            break
        found = word.wildcard_key and find_entry(scan, combine_keys(key, word.wildcard_key)).flags
        key = combine_keys(key, word.key)
        entry = find_entry(scan, key)
        _add_match(scan, first, last, entry.flags | found)
        if not entry.number & layout.PHRASE_PREFIX:
            break


def find_concepts(scan: Workspace) -> None:
    """Set the concepts of words and sentences, except those that an ordinary phrase explains."""
    words, scan.match_count = scan.words, 0
    for index in range(scan.word_count):
        _add_match(scan, index, index, words[index].own_concepts)
        if words[index].properties & layout.PHRASE_PREFIX:
            _match_phrases(scan, index)
    for index in range(scan.sentence_count):
        scan.sentences[index].outsider_count = 0
    for index in range(scan.match_count):
        first, last = words[scan.matches[index].first], words[scan.matches[index].last]
        found = scan.matches[index].concepts
        scan.sentences[first.sentence].outsider_count += found & concepts.OUTSIDER != 0
        if found and (first.is_explained or last.is_explained):
            found = found & concepts.UNEXPLAINED | concepts.ORDINARY
        if found & concepts.SPEAKER and _is_quoted(scan.text, first.start, last.end):
            found |= concepts.FORGERY | concepts.CLAIM  # The "federal officer".
        first.concepts |= found
        if first.sentence != last.sentence:
            last.concepts |= found
    for index in range(scan.sentence_count):
        _collect_concepts(scan, index)
    _mark_claims(scan)


def _collect_concepts(scan: Workspace, index: int) -> None:
    """Set the concepts of sentence `index`, in which only an active subject is a third party."""
    sentence, stop = scan.sentences[index], scan.sentences[index + 1].word_start
    sentence.concepts = 0
    for row in range(sentence.word_start, stop):
        word = scan.words[row]
        if word.concepts & concepts.THIRD_PARTY and (
            row > sentence.word_start + 1
            or sentence.concepts & ~concepts.PREMODIFIER
            or not _is_active(scan, row + 1, stop)
        ):
            word.concepts &= ~concepts.THIRD_PARTY
        word.concepts &= ~concepts.PASSIVE
        sentence.concepts |= word.concepts


def _is_active(scan: Workspace, row: int, stop: int) -> bool:
    """Return whether the verb at word `row` is like "filed" or "is filing", and not "was filed"."""
    if row + 1 >= stop:
        return False
    is_progressive = has_literal(scan.text, scan.words[row + 1].end - 3, b"ing")
    return is_progressive or not scan.words[row].concepts & concepts.PASSIVE


def _is_quoted(text: Buffer, start: int, end: int) -> bool:
    """Return whether quotation marks enclose a span, with at most one more word on each side."""
    start -= text[start - 1] in b" "
    while is_letter(text[start - 1]):
        start -= 1
    end = skip_letters(text, end + (text[end] in b" "))
    return text[start - 1] in b'"' and text[end + (text[end] in b",")] in b'"'


def _mark_claims(scan: Workspace) -> None:
    """Read "He said" as a claim after an impostor's appearance, until a real official's."""
    has_impostor = False
    for index in range(scan.sentence_count):
        sentence = scan.sentences[index]
        if has_impostor and sentence.concepts & concepts.HEARSAY:
            sentence.concepts |= concepts.CLAIM
            for row in range(sentence.word_start, scan.sentences[index + 1].word_start):
                if scan.words[row].concepts & concepts.HEARSAY:
                    scan.words[row].concepts |= concepts.CLAIM
        if sentence.concepts & (concepts.IMPOSTOR | concepts.SPEAKER):
            has_impostor = sentence.concepts & concepts.IMPOSTOR != 0
