"""A direct implementation of the matching rule in `Plan`, over the analyzer's output."""

from itertools import pairwise

from fedanswer.common.protocol.document import Document
from fedanswer.member.text.analysis import analyze_documents
from fedanswer.member.text.planning import plan_question


def analyze_text(text, title=None):
    return analyze_documents([Document(id="1", text=text, title=title)])


def get_sentences(batch):
    return [bytes(batch.text[a:b]).decode() for a, b in pairwise(batch.sentence_text_offsets)]


def get_sentence_terms(batch):
    return [tuple(batch.terms[a:b].tolist()) for a, b in pairwise(batch.sentence_term_offsets)]


def get_quotable_text(text):
    return "".join(get_sentences(analyze_text(text)))


def holds_identifier(question, text):
    """Return whether `text` holds the only identifier of `question`."""
    (phrases,) = plan_question(question).plan.identifiers
    return holds_phrase(get_sentence_terms(analyze_text(text)), phrases)


def holds_phrase(sentence_terms, phrases):
    return any(
        terms[start : start + len(phrase)] == phrase
        for terms in sentence_terms
        for phrase in phrases
        for start in range(len(terms))
    )
