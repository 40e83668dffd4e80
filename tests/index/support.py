import math

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.plans import Plan, SubjectPlan
from fedanswer.common.protocol.query import Part
from fedanswer.member.index.reply_columns import PlanColumns
from fedanswer.member.storage.collection import Collection

REFERENCE_KEY = bytes(range(32))


def create_word(index):
    """Return a distinct word without a digit, which masking would hide."""
    return "item" + str(index).translate(str.maketrans("0123456789", "bcdfghjkmp")) + "x"


def open_collection(directory, **options):
    return Collection(directory, REFERENCE_KEY, **options)


def add_texts(collection, **texts):
    collection.add_documents([Document(name, text) for name, text in texts.items()])


def create_subject(description):
    """Parts are separated by ' & '. Each is 'KIND:VALUE' or a phrase, after '-' if excluded."""
    parts, exclusions = [], []
    for item in description.split(" & "):
        kind, _, value = item.removeprefix("-").rpartition(":")
        (exclusions if item[0] == "-" else parts).append(Part(kind or "phrase", value))
    return SubjectPlan(tuple(parts), tuple(exclusions))


def create_plan(words="", subjects=(), **options):
    options.setdefault("is_ranking_only", bool(subjects))
    subjects = [create_subject(item) if isinstance(item, str) else item for item in subjects]
    return Plan(tuple(subjects), tuple(sorted(words.split())), **options)


def search_plans(collection, plans, top_k=3, deadline=math.inf):
    return collection.search(PlanColumns(plans, top_k), np.ones(len(plans), bool), deadline)


def get_document_ids(collection, reply, query_index=0):
    references = reply["references"][query_index][reply["kinds"][query_index] != 0]
    return collection.resolve_references([row.tobytes() for row in references])


def get_text(reply, query_index=0, slot=0):
    """The plans of `reply` must all have subjects, or all have none."""
    text = reply["texts"].reshape(len(reply["outcomes"]), -1)[query_index]
    ends = [0, *reply["text_ends"][query_index]]
    return text[ends[slot] : ends[slot + 1]].tobytes().decode()


def find_ids(collection, words="", subjects=(), top_k=10, **options):
    reply = search_plans(collection, [create_plan(words, subjects, **options)], top_k)
    assert reply["outcomes"][0] == Outcome.CONTRIBUTED
    return get_document_ids(collection, reply)
