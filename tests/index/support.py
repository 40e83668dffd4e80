import math

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.search import Plan, pack_plans
from fedanswer.member.index.collection import Collection
from fedanswer.member.text.terms import hash_word

REFERENCE_KEY = bytes(range(32))


def open_collection(directory, engine="numba", sar="excerpt", **options):
    disclosures = {"case_note": "excerpt", "call_transcript": "excerpt", "sar": sar}
    return Collection(directory, REFERENCE_KEY, disclosures, engine, **options)


def hash_words(text):
    return tuple(map(hash_word, text.split()))


def create_plan(words="", identifiers=(), **options):
    """Each of `identifiers` is alternative phrases separated by '|'."""
    phrases = tuple(tuple(map(hash_words, identifier.split("|"))) for identifier in identifiers)
    return Plan(hash_words(words), phrases, words, **options)


def search_plans(collection, plans, top_k=3, deadline=math.inf):
    shape, record = pack_plans(plans, top_k)
    keywords = [plan.keywords for plan in plans]
    return collection.search(shape, record, np.ones(len(plans), bool), deadline, keywords)


def get_document_ids(collection, reply, query_index=0):
    references = reply["references"][query_index][reply["kinds"][query_index] != 0]
    return collection.resolve_references([row.tobytes() for row in references])


def get_text(reply, query_index=0, slot=0):
    return reply["texts"][query_index, slot].tobytes().rstrip(b"\0").decode().strip()


def find_ids(collection, words="", identifiers=(), top_k=10, **options):
    reply = search_plans(collection, [create_plan(words, identifiers, **options)], top_k)
    assert reply["outcomes"][0] == Outcome.CONTRIBUTED
    return get_document_ids(collection, reply)
