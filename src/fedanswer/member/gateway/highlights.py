"""The spans of an excerpt that a query searched for."""

import re

from fedanswer.common.protocol.query import NAME_KINDS, Query
from fedanswer.member.text.parts import list_phrases
from fedanswer.member.text.terms import hash_key, hash_word
from fedanswer.member.text.values import find_values
from fedanswer.member.text.words import split_words

Span = tuple[int, int]


def find_highlights(excerpt: str, query: Query) -> list[Span]:
    """Return the ordered, disjoint spans of `excerpt` that hold a value or word of `query`."""
    terms = set(map(hash_word, query.pattern.split()))
    for part in (part for subject in query.subjects for part in subject.list_parts()):
        if part.kind in NAME_KINDS:
            terms.update(map(hash_word, split_words(part.value)))
        else:
            terms.update(*list_phrases(part))
    found = [word.span() for word in re.finditer(r"\w+", excerpt) if hash_word(word[0]) in terms]
    found += [
        (value.start, value.end)
        for value in find_values(excerpt)
        if not terms.isdisjoint(map(hash_key, value.keys))
    ]
    spans: list[Span] = []
    for start, end in sorted(found):
        if spans and not excerpt[spans[-1][1] : start].strip():
            spans[-1] = spans[-1][0], max(end, spans[-1][1])
        else:
            spans.append((start, end))
    return spans
