"""Divides a long sentence without punctuation, as speech recognition writes it, into clauses.

Otherwise words of unrelated statements would be scored together, and withhold the whole call.
"""

import re
from bisect import bisect_left, bisect_right
from itertools import pairwise

from fedanswer.member.disclosure.fragments import find_restricted_fragments
from fedanswer.member.disclosure.topics import ScoredText, score_text
from fedanswer.member.text.scanning import encode_label_kinds, scan_text

MIN_SENTENCE_WORDS = 40
MIN_CLAUSE_WORDS = 3
# A statement's bounds are a guess, so at least this many words on each side are withheld with it.
MARGIN_WORDS = 10

_SENSITIVE_LABELS = encode_label_kinds(
    "card", "tax_id", "pin", "code", "identity_document", "password", "security_answer"
)
_AUXILIARY = r"(?:did|do|does|can|could|would|will|have|has|are|is|was|were)"
_CLAUSE_START = re.compile(
    rf" (?=(?:(?:and|so|but|okay|well|yes|no) )?(?:i|we|he|she|they|{_AUXILIARY} (?:you|there)"
    r"|thank you|please|let me)\b)",
    re.IGNORECASE,
)
_CONTINUATION = re.compile(
    rf"(?i)\b(?:{_AUXILIARY}|and|so|but|okay|well|yes|no|or|if|because|which|what|when|whether|who"
    r"|why|how|where|that(?<!hear that)|said|says|asked|told (?:us|me)|thinks?|as|since)\Z"
)


def divide_sentences(scored: ScoredText, max_prior: int) -> ScoredText:
    """Score `scored` again, with a newline for the space before each clause of a long sentence.

    A statement may span clauses, so the likeliest clause of a restricted sentence is restricted,
    as are the clauses of each restricted fragment, the likeliest first.
    """
    if not scored.unpunctuated_count:
        return scored
    text, offsets, divided_sentences, fragments = scored.text, [], [], []
    for sentence, possible_concepts in scored.list_unpunctuated_sentences():
        is_restricted = sentence.score + sentence.prior >= 0
        is_long = text.count(" ", sentence.start, sentence.end) + 1 >= MIN_SENTENCE_WORDS
        own_fragments = []
        if is_long or sentence.prior < 0:
            own_fragments = list(find_restricted_fragments(text, sentence, possible_concepts))
        if is_long and (is_restricted or own_fragments):
            offsets += _list_boundaries(text, sentence.start, sentence.end)
            divided_sentences += [sentence] if is_restricted else []
        fragments += own_fragments
    if not (offsets or fragments):
        return scored
    bounds = pairwise([-1, *offsets, len(text)])
    divided = score_text("\n".join([text[start + 1 : end] for start, end in bounds]), max_prior)
    clauses, indexes = divided.list_sentences(), []
    ends = [clause.end for clause in clauses]
    for sentence in divided_sentences:
        own = range(bisect_right(ends, sentence.start), bisect_right(ends, sentence.end))
        indexes += sorted(own, key=lambda index: clauses[index].score)[-1:]
    restricted = {i for i, clause in enumerate(clauses) if clause.score + clause.prior >= 0}
    restricted.update(indexes)
    for _, start, end in sorted(fragments, reverse=True):
        own = range(bisect_right(ends, start), bisect_left(ends, end) + 1)
        if restricted.isdisjoint(own):  # Otherwise the margins cover it.
            restricted.update(own)
    return divided.restrict_sentences(sorted(restricted))


def _list_boundaries(text: str, start: int, end: int) -> list[int]:
    offsets = [start]
    for match in _CLAUSE_START.finditer(text, start, end):
        offset = match.start()
        is_complete = text.count(" ", offsets[-1] + 1, offset) + 1 >= MIN_CLAUSE_WORDS
        if is_complete and not _CONTINUATION.search(text, max(start, offset - 16), offset):
            offsets.append(offset)
    return offsets[1:]


def add_margins(text: str, divided: ScoredText, verdicts: dict[int, str]) -> None:
    """Add to `verdicts` the clauses beside each withheld one. `divided` is the divided `text`."""
    sentences = divided.list_sentences()
    label_starts = [start for _, start, _ in scan_text(text).list_labels(_SENSITIVE_LABELS)]

    def is_joined(index: int) -> bool:
        """Return whether clause `index` and the next are one sentence of `text`."""
        if not 0 <= index < len(sentences) - 1:
            return False
        return text[sentences[index].end] != divided.text[sentences[index].end]

    def has_label(index: int) -> bool:
        start, end = sentences[index].start, sentences[index].end
        return bisect_left(label_starts, start) < bisect_right(label_starts, end)

    for first in sorted(verdicts):
        for step in (-1, 1):
            index, word_count = first, 0
            # A value in the next clause would lose its label, and so its mask.
            while (word_count < MARGIN_WORDS or (step > 0 and has_label(index))) and is_joined(
                min(index, index + step)
            ):
                index += step
                if index in verdicts and verdicts[index] != "back_reference":
                    break
                verdicts[index] = "back_reference"
                word_count += text.count(" ", sentences[index].start, sentences[index].end) + 1
