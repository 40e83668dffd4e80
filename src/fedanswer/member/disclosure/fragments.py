"""Finds a restricted statement of a few words inside a long sentence without punctuation.

The words around such a statement lower the score of any window of the classifier that holds it.
Its bounds are unknown, so each short run of words that starts like a statement is scored alone.
"""

import re
from collections.abc import Iterator
from functools import lru_cache
from itertools import compress, repeat

from fedanswer.member.disclosure.classifier.layout import MAX_SCORE
from fedanswer.member.disclosure.concepts import ORDINARY, TOPICS, encode_concepts
from fedanswer.member.disclosure.form_numbers import find_form_numbers
from fedanswer.member.disclosure.sentences import extract_features
from fedanswer.member.disclosure.topics import ScoredSentence, score_text
from fedanswer.member.labels.boundaries import SENTENCE_MARKS

FRAGMENT_WORD_COUNTS = (4, 6, 8, 10, 12, 15)
# The best of many fragments is high by chance, the more so where every clause is about the bank.
MIN_NARRATIVE_SCORE, MIN_NOTE_SCORE = 300, 500
OBJECT_WORDS = 3  # After a fragment, these may explain its verb: "we filed | a police report".
CONTEXT_WORDS = 20
_BATCH_SIZE = 256  # Of first words. It bounds the classifier's memory.

_ACTORS = encode_concepts(
    "institution aml_staff compliance_staff own_counsel federal_investigator investigator"
)
_SUBJECTS = _ACTORS | encode_concepts("lawyer")
_OWN_MATTER = _ACTORS | encode_concepts(
    "authority report_jargon customer_secrecy keep_open euphemism"
)
# The classifier has already decided a topic's name, with the claim that may precede it.
_EXCLUDED = TOPICS | encode_concepts("consumer consumer_credit threat")
_SCAM_CALL = encode_concepts("threat second_person")
_OPENER = re.compile(r"(?i)the|an?|this|that|per|some|law|do|don't|\d{6,}")
_OBJECT = re.compile(r"(?i)us|bank")
_ACCOUNT = re.compile(r"\d{6}")
_OTHER_CLAUSE = re.compile(r"(?i)\bi\b|^(?:\S+ ){3,}?(?<!and )(?<!that )(?:we|he|she)\b")

Fragment = tuple[int, int, int]  # Its score, start and end.


def find_restricted_fragments(
    text: str, sentence: ScoredSentence, possible_concepts: int
) -> Iterator[Fragment]:
    """Yield the restricted runs of words of `sentence`, with offsets in `text`."""
    for match in find_form_numbers(text[sentence.start : sentence.end]):
        yield MAX_SCORE, sentence.start + match.start(), sentence.start + match.end()
    if not (possible_concepts & _OWN_MATTER or _ACCOUNT.search(text, sentence.start, sentence.end)):
        return
    chunks = text[sentence.start : sentence.end].split(" ")
    words = [*map(str.rstrip, chunks, repeat(SENTENCE_MARKS))]
    min_score = MIN_NARRATIVE_SCORE if sentence.prior < 0 else MIN_NOTE_SCORE
    firsts = [*compress(range(len(words)), map(_may_start_statement, words))]
    for offset in range(0, len(firsts), _BATCH_SIZE):
        ranges = [
            (first, min(first + count, len(words)))
            for first in firsts[offset : offset + _BATCH_SIZE]
            for count in FRAGMENT_WORD_COUNTS
        ]
        # A line of its own keeps each phrase of the classifier within one fragment.
        lines = "\n0\n".join([" ".join(words[first:stop]) for first, stop in ranges])
        line_index = line_offset = 0
        for each in score_text(lines).list_scored_sentences(min_score):
            if not each.concepts & _EXCLUDED:
                line_index += lines.count("\n", line_offset, each.start)
                line_offset, (first, stop) = each.start, ranges[line_index // 2]
                if _is_own_statement(words, first, stop, each.concepts):
                    start = sentence.start + sum(map(len, chunks[:first])) + first
                    yield each.score, start, start + len(" ".join(chunks[first:stop]))


@lru_cache(maxsize=1 << 14)
def _may_start_statement(word: str) -> bool:
    is_subject = _collect_concepts([word]) & _SUBJECTS and not _OBJECT.fullmatch(word)
    return bool(is_subject or _OPENER.fullmatch(word))


def _collect_concepts(words: list[str]) -> int:
    return extract_features(" ".join(words))[0]


def _is_own_statement(words: list[str], first: int, stop: int, concepts: int) -> bool:
    """Return whether `words[first:stop]` are one clause on the bank's matters, in their context."""
    fragment = " ".join(words[first:stop])
    if _OTHER_CLAUSE.search(fragment) or not (concepts & _OWN_MATTER or _ACCOUNT.search(fragment)):
        return False
    if _collect_concepts(words[first : stop + OBJECT_WORDS]) & ~concepts & ORDINARY:
        return False
    context = _collect_concepts(words[max(0, first - CONTEXT_WORDS) : stop + CONTEXT_WORDS])
    return context & _SCAM_CALL != _SCAM_CALL
