"""Derives the terms of those parts that need the stemmer or a parser, for the search kernel."""

from array import array

from fedanswer.common.protocol.plans import PART_KINDS
from fedanswer.common.protocol.query import NAME_KINDS, Part
from fedanswer.member.disclosure import normalize_text
from fedanswer.member.index.kernels.names.layout import MAX_NAME_WORDS
from fedanswer.member.index.search import Search
from fedanswer.member.names.keys import EXACT_SCRIPT, WORD, get_spelling_key
from fedanswer.member.text.checks import TextCheck
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.lookups import NO_LOOKUP, REQUIRED_LOOKUP
from fedanswer.member.text.parts import Lookup, create_lookup


def encode_lookups(search: Search) -> "array[int]":
    """Return the lookups of `search`, which refers to them until it ends."""
    content = array("Q", [0])
    plan_bytes, kinds, starts, stops, lookups, offsets, part_offsets = (
        search.get_field(name).data
        for name in (
            *("plan_bytes", "part_kinds", "part_starts", "part_stops"),
            *("part_lookups", "lookup_offsets", "part_offsets"),
        )
    )
    bounds = [part_offsets[column] for column in search.get_field("subject_offsets").data]
    for query_index, is_allowed in enumerate(search.get_field("searches_masked_values").data):
        for index in range(bounds[query_index], bounds[query_index + 1]):
            kind, value = (
                PART_KINDS[kinds[index]],
                str(plan_bytes[starts[index] : stops[index]], "utf-8"),
            )
            is_charged = is_allowed or lookups[index] == REQUIRED_LOOKUP
            phrases, check, argument = (
                _create_name_lookup(value)
                if kind in NAME_KINDS
                else create_lookup(Part(kind, value), lookups[index] if is_charged else NO_LOOKUP)
            )
            terms = [term for phrase in phrases for term in (*phrase, 0)]
            offsets[index] = len(content)
            content.extend((check, len(terms), len(argument), *terms))
            content.frombytes(argument + bytes(-len(argument) % content.itemsize))
    search.get_field("lookups_address")[()] = content.buffer_info()[0]
    return content


def _create_name_lookup(value: str) -> Lookup:
    """A name's one phrase has two terms for each word: its own, and with the next word joined."""
    text = normalize_text(value)
    if EXACT_SCRIPT.search(text):
        joined = "".join(text.split())
        forms = {text, *(f"{joined[:size]} {joined[size:]}" for size in range(4))}
        phrases = [item for form in forms for item in create_lookup(Part("phrase", form)).phrases]
        return Lookup(phrases, TextCheck.SPELLING, joined.encode())
    words = [
        word if chunk.isalpha() or list_word_terms(chunk) else ""  # A long number has no words.
        for chunk in text.split()
        for word in WORD.findall(chunk)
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
