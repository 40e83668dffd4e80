import math
from datetime import datetime

import numpy as np
import pytest

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.search import PassageKind, pack_plans
from fedanswer.member.index import merging, searching
from tests.index.support import (
    create_plan,
    find_ids,
    get_document_ids,
    get_text,
    open_collection,
    search_plans,
)

FILLER = "The branch reviewed routine paperwork during the afternoon. "


@pytest.fixture(params=["numba", "tantivy"])
def engine(request):
    return request.param


@pytest.fixture
def collection(tmp_path, engine):
    with open_collection(tmp_path, engine) as collection:
        yield collection


def add_texts(collection, **texts):
    collection.add_documents([Document(name, text) for name, text in texts.items()])


def test_empty_collection_contributes_no_passage(collection):
    assert find_ids(collection, "mule") == []


def test_reply_describes_the_passage(collection):
    add_texts(collection, hit="José 🙂 saw mule cash. Mule mule wire.", other="Wire desk.")
    reply = search_plans(collection, [create_plan("zebra"), create_plan("mule wire zebra")])
    assert get_document_ids(collection, reply, 0) == []
    assert get_document_ids(collection, reply, 1) == ["hit", "other"]
    assert get_text(reply, 1) == "José 🙂 saw mule cash. Mule mule wire."
    assert reply["sentence_ends"][1, 0, 0] == len("José 🙂 saw mule cash. ".encode())
    assert reply["passage_frequencies"][16:20].tolist() == [1, 2, 0, 0]
    assert reply["term_frequencies"][0, 16:19].tolist() == [3, 1, 0]
    assert reply["term_sentences"][0, 16:19].tolist() == [0b11, 0b10, 0]
    assert (reply["passage_count"], reply["total_length"]) == (2, reply["lengths"].sum())


def test_phrase_must_be_consecutive_in_one_sentence(collection):
    add_texts(
        collection,
        exact="The red truck left. The red falcon paid.",
        inverted="The falcon red paid.",
        separated="The red big falcon paid.",
        split="The truck was red. Falcon paid.",
    )
    assert find_ids(collection, "paid", ["red falcon"]) == ["exact"]
    assert sorted(find_ids(collection, "", ["red falcon|falcon red"])) == ["exact", "inverted"]
    reply = search_plans(collection, [create_plan("", ["red falcon"])])
    assert reply["term_sentences"][0, :2].tolist() == [0b10, 0b10]


def test_top_passages_cover_identifiers_and_bitmap_covers_the_rest(collection):
    add_texts(collection, **{f"common{index}": "The falcon mule paid." for index in range(20)})
    add_texts(collection, heron="The heron left.", otter="The otter left.")
    identifiers = ["falcon", "heron", *["zebra"] * 61, "otter"]
    reply = search_plans(collection, [create_plan("mule", identifiers)])
    assert sorted(reply["passage_identifiers"][0].tolist()) == [1, 2, 1 << 63]
    reply = search_plans(collection, [create_plan("mule", identifiers)], top_k=1)
    assert reply["held_identifiers"][0] == 1 | 2 | 1 << 63


@pytest.mark.parametrize("filler", [FILLER, "Yes indeed. "])
def test_long_document_yields_one_passage_with_the_matching_sentence(collection, filler):
    sentence = "The courier collected gold bars."
    add_texts(collection, long=f"A courier rang. {filler * 400}{sentence} {filler * 400}")
    for plan in create_plan("courier gold"), create_plan("", ["gold bars"]):
        reply = search_plans(collection, [plan])
        assert get_document_ids(collection, reply) == ["long"]
        assert get_text(reply).replace(filler.strip(), "").strip() == sentence


def test_excerpt_has_no_title_and_does_not_span_a_dropped_sentence(collection):
    text = "The mule took cash. We filed a SAR on 2 May. The wire failed."
    collection.add_documents([Document("1", text, title="Falcon dossier")])
    reply = search_plans(collection, [create_plan("falcon"), create_plan("wire")])
    assert [get_text(reply, 0), get_text(reply, 1)] == ["The mule took cash.", "The wire failed."]


def test_date_filter_includes_its_bounds_in_utc_and_omits_undated_documents(collection):
    dates = {"9": "1970-01-11T01:00+02:00", "10": "1970-01-11T00:00", "11": "1970-01-12T23:59Z"}
    collection.add_documents(
        [Document(day, "Mule.", created_at=datetime.fromisoformat(dates[day])) for day in dates]
    )
    add_texts(collection, undated="Mule.")
    assert sorted(find_ids(collection, "mule", first_day=10, last_day=11)) == ["10", "11"]
    assert find_ids(collection, "", ["mule"], last_day=9) == ["9"]
    assert find_ids(collection, "mule", first_day=11, last_day=9) == []


def test_changed_disclosure_applies_to_stored_documents(tmp_path, engine):
    replies = {}
    for disclosure in ("match_only", "exclude", "excerpt"):
        with open_collection(tmp_path, engine, sar=disclosure) as collection:
            if not replies:
                collection.add_documents([Document("1", "The falcon paid.", type="sar")])
            replies[disclosure] = search_plans(collection, [create_plan("paid", ["falcon"])])
    assert replies["match_only"]["kinds"][0, 0] == PassageKind.MATCH_ONLY
    assert not replies["match_only"]["texts"].any()
    assert replies["exclude"].tobytes().strip(b"\0") == bytes([Outcome.CONTRIBUTED])
    assert get_text(replies["excerpt"]) == "The falcon paid."


def test_expired_search_is_truncated_and_releases_nothing(collection):
    add_texts(collection, hit="Mule.")
    reply = search_plans(collection, [create_plan("mule")], deadline=0)
    assert reply["outcomes"][0] == Outcome.TRUNCATED
    assert not reply["kinds"].any()


def test_inactive_queries_and_unknown_filters_are_not_searched(collection):
    add_texts(collection, hit="Mule.")
    shape, plans = pack_plans([create_plan("mule")] * 3, 3)
    plans["filters"][1] = 2
    reply = collection.search(shape, plans, np.array([False, True, True]), math.inf)
    assert reply["outcomes"].tolist() == [0, Outcome.UNSUPPORTED_FILTER, Outcome.CONTRIBUTED]
    assert reply["kinds"].any(axis=1).tolist() == [False, False, True]
    assert np.flatnonzero(reply["passage_frequencies"]).tolist() == [32]


@pytest.mark.parametrize(
    ("field", "value"), [("term_offsets", -1), ("term_offsets", 999), ("term_identifiers", 64)]
)
def test_malformed_plan_is_refused(collection, field, value):
    shape, plans = pack_plans([create_plan("mule wire")], 3)
    plans[field][1] = value
    with pytest.raises(ProtocolError, match="Plan 0 has invalid"):
        collection.search(shape, plans, np.ones(1, bool), math.inf)


def test_document_retracted_after_search_is_replaced_by_the_next_best(collection, monkeypatch):
    monkeypatch.setattr(merging, "MAX_DELETED_FRACTION", 1)  # A compaction changes the statistics.
    add_texts(collection, best="Mule mule.", second="Mule cash.", other="Wire.")
    shape, plans = pack_plans([create_plan("mule"), create_plan("wire")], 1)
    reply = collection.search(shape, plans, np.ones(2, bool), math.inf)
    version = collection.retraction_version
    collection.retract_documents(["best"])
    assert collection.retraction_version > version
    collection.remove_retracted(shape, plans, reply)
    assert get_document_ids(collection, reply) == ["second"]
    assert reply == collection.search(shape, plans, np.ones(2, bool), math.inf)


def test_costly_ranking_keeps_the_rarest_terms_and_costly_phrases_truncate(tmp_path, monkeypatch):
    plans = [
        create_plan("wire falcon"),
        create_plan("", ["wire cash"]),
        create_plan("", ["falcon"]),
    ]
    with open_collection(tmp_path) as collection:
        add_texts(collection, rare="Falcon.", **{str(i): "Cash wire." for i in range(1000)})
        reply = search_plans(collection, plans)
        assert reply["outcomes"].tolist() == [Outcome.CONTRIBUTED] * 3
        assert reply["kinds"].sum(axis=1).tolist() == [3, 0, 1]
        monkeypatch.setattr(searching, "MAX_RANKING_WORK", 5)
        monkeypatch.setattr(searching, "MAX_PHRASE_WORK", 20_000)
        reply = search_plans(collection, plans)
        assert get_document_ids(collection, reply, 0) == ["rare"]
        assert (reply["outcomes"] == Outcome.TRUNCATED).tolist() == [False, True, False]


def test_long_plan_prefers_one_rare_word_to_several_routine_ones(collection):
    routine_words = ["cash", "wire", "check", "branch", "teller", "loan"]
    texts = {f"{word}{index}": f"{word}." for word in routine_words for index in range(40)}
    texts |= {f"other{index}": "Paperwork." for index in range(760)}
    add_texts(
        collection, rare="Falcon" + " paperwork" * 5, routine=" ".join(routine_words), **texts
    )
    words = " ".join(["falcon", *routine_words])
    absent_words = " ".join(f"absent{index}" for index in range(26))
    assert find_ids(collection, words, top_k=1) == ["routine"]
    assert find_ids(collection, f"{words} {absent_words}", top_k=1) == ["rare"]
