"""Derives the terms of a batch's parts, in Python for those that no kernel can read."""

import time
from array import array

from fedanswer.common.protocol.query import NAME_KINDS, Part
from fedanswer.member.disclosure import normalize_text
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels.names.layout import MAX_NAME_WORDS
from fedanswer.member.index.kernels.subjects.terms import HEADER_SIZE, write_lookups
from fedanswer.member.index.phrase_spacings import create_phrase_lookup
from fedanswer.member.index.search import Search
from fedanswer.member.labels.boundaries import NAME_WORD
from fedanswer.member.names.keys import EXACT_SCRIPT, get_spelling_key
from fedanswer.member.text.checks import TextCheck
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.parts import Lookup, create_lookup


def encode_lookups(search: Search) -> "list[array[int]]":
    """Give each part of `search` its lookup. The caller keeps the result until the search ends."""
    count = write_lookups(search.batch, get_workspace())
    lookups = []
    for index, masked_lookup in search.get_field("unread_parts")[:count].tolist() if count else ():
        part = search.decode_part(index)
        if time.monotonic() > search.deadline:  # The kernel then truncates the query.
            phrases, check, argument = Lookup([])
        elif part.kind in NAME_KINDS:
            phrases, check, argument = _create_name_lookup(part.value)
        elif part.kind == "phrase":
            phrases, check, argument = create_phrase_lookup(part.value)
        else:
            phrases, check, argument = create_lookup(part, masked_lookup)
        terms = [term for phrase in phrases for term in (*phrase, 0)]
        lookup = array(
            "Q", (check, len(terms), 8 * (HEADER_SIZE + len(terms)), len(argument), *terms)
        )
        lookup.frombytes(argument + bytes(-len(argument) % lookup.itemsize))
        search.get_field("lookup_addresses")[index] = lookup.buffer_info()[0]
        lookups.append(lookup)
    return lookups


def _create_name_lookup(value: str) -> Lookup:
    text = normalize_text(value)
    if EXACT_SCRIPT.search(text):
        joined = "".join(text.split())
        sizes = range(4 if len(joined) <= MAX_NAME_WORDS else 1)  # Of a family name.
        forms = sorted({text, *(f"{joined[:size]} {joined[size:]}" for size in sizes)})
        phrases = [item for form in forms for item in create_lookup(Part("phrase", form)).phrases]
        return Lookup(phrases, TextCheck.SPELLING, joined.encode())
    words = [
        word if has_words else ""
        for chunk in text.split()
        for has_words in [chunk.isalpha() or list_word_terms(chunk)]  # A long number has none.
        for word in NAME_WORD.findall(chunk)
        if get_spelling_key(word)
    ]
    if not 0 < len(words) <= MAX_NAME_WORDS or "*" in text:
        return create_lookup(Part("phrase", text))
    terms = [
        next(iter(list_word_terms(form)), 0)
        for word, following in zip(words, [*words[1:], ""], strict=True)
        for form in (word, word + following)
    ]
    return Lookup([tuple(terms)], TextCheck.NAME, text.encode())
