"""A reference search of the analyzer's output. Only a part with a text check needs an index."""

import math
import tempfile
from functools import lru_cache
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.plans import Plan, SubjectPlan, encode_plans
from fedanswer.common.protocol.query import Part
from fedanswer.member.index.analysis import analyze_documents
from fedanswer.member.index.search import Search
from fedanswer.member.index.searching import Searcher
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.storage.building import SegmentBuilder
from fedanswer.member.text.lookups import NO_LOOKUP
from fedanswer.member.text.parts import create_lookup, list_phrases


@lru_cache(maxsize=256)
def analyze_text(text, title=None):
    return analyze_documents([Document(id="1", text=text, title=title)])


def get_sentences(batch):
    return [batch.text[start:end].decode() for start, end in pairwise(batch.sentence_text_offsets)]


def get_sentence_terms(batch):
    offsets = pairwise(batch.sentence_term_offsets)
    return [tuple(batch.terms[start:end].tolist()) for start, end in offsets]


def is_match(kind, value, text, lookup=None):
    """Return whether a document with `text` holds `Part(kind, value)`."""
    part = Part(kind, value)
    if create_lookup(part).check:
        return _search_text(part, text, searches_masked_values=lookup != NO_LOOKUP)
    return any(
        terms[start : start + len(phrase)] == phrase
        for terms in get_sentence_terms(analyze_text(text))
        for phrase in list_phrases(part, lookup)
        for start in range(len(terms))
    )


def _search_text(part, text, searches_masked_values):
    with tempfile.TemporaryDirectory() as directory:
        builder, encoded = (
            SegmentBuilder(Path(directory)),
            msgspec.msgpack.encode(Document("1", text)),
        )
        name = builder.build_segment([encoded], np.ones((1, 3), np.uint32), False)
        snapshot = Snapshot([SegmentView(builder.open_segment(name))])
    search = Search(
        encode_plans(
            [Plan((SubjectPlan((part,)),), searches_masked_values=searches_masked_values)]
        ),
        top_k=1,
    )
    Searcher(is_quoting=True, thread_count=1).search_batch(snapshot, search, math.inf)
    return bool(search.get_field("subject_grades")[0])
