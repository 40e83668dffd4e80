"""A reference search of the analyzer's output, with no index."""

from functools import lru_cache
from itertools import pairwise

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.query import Part
from fedanswer.member.index.analysis import analyze_documents
from fedanswer.member.text.parts import get_text_check, list_phrases


@lru_cache(maxsize=256)
def analyze_text(text, title=None):
    return analyze_documents([Document(id="1", text=text, title=title)])


def get_sentences(batch):
    return [batch.text[start:end].decode() for start, end in pairwise(batch.sentence_text_offsets)]


def get_sentence_terms(batch):
    offsets = pairwise(batch.sentence_term_offsets)
    return [tuple(batch.terms[start:end].tolist()) for start, end in offsets]


def is_match(kind, value, text):
    """Return whether a document with `text` holds `Part(kind, value)`."""
    batch, part = analyze_text(text), Part(kind, value)
    check = get_text_check(part)
    return any(
        terms[start : start + len(phrase)] == phrase and (check is None or check(sentence))
        for sentence, terms in zip(get_sentences(batch), get_sentence_terms(batch), strict=True)
        for phrase in list_phrases(part)
        for start in range(len(terms))
    )
