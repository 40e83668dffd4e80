"""The classifier's passes, in order. The caller sets `text`, `length` and the tables."""

from fedanswer.member.disclosure.classifier.layout import Workspace
from fedanswer.member.disclosure.classifier.phrases import find_concepts
from fedanswer.member.disclosure.classifier.scoring import (
    collect_concepts,
    list_features,
    score_sentences,
)
from fedanswer.member.disclosure.classifier.sentences import split_sentences
from fedanswer.member.disclosure.classifier.words import split_words
from fedanswer.member.native.memory import PADDING


def split_text(scan: Workspace) -> int:
    """Find the offsets of the sentences, and return their count. It needs no weights."""
    for index in range(PADDING):
        scan.text[scan.length + index] = 0
    split_sentences(scan)
    return scan.sentence_count


def extract_features(scan: Workspace) -> int:
    """Find the features of the whole text, and return its concepts. It needs no weights."""
    split_text(scan)
    split_words(scan)
    find_concepts(scan)
    list_features(scan, 0, scan.word_count)
    return collect_concepts(scan, 0, scan.word_count)


def score_text(scan: Workspace) -> int:
    """Fill the rows of the sentences, and return how many are restricted."""
    split_text(scan)
    split_words(scan)
    find_concepts(scan)
    return score_sentences(scan)
