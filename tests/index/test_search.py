import math
from datetime import date, datetime

import numpy as np
import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import Grade, Omission, PassageKind
from fedanswer.common.protocol.plans import encode_plans
from fedanswer.member.index.reply_columns import PlanColumns
from fedanswer.member.index.search import Search
from fedanswer.member.storage import merging
from tests.index.support import (
    add_texts,
    create_plan,
    find_ids,
    get_document_ids,
    get_text,
    open_collection,
    search_plans,
)

FILLER = "The branch reviewed routine paperwork during the afternoon. "


@pytest.fixture
def collection(tmp_path):
    with open_collection(tmp_path) as collection:
        yield collection


def test_empty_collection_contributes_no_passage(collection):
    assert find_ids(collection, "mule") == []


def test_reply_describes_the_passage(collection):
    add_texts(collection, hit="José 🙂 saw mule cash. Mule mule wire.", other="Wire desk mule.")
    reply = search_plans(collection, [create_plan("zebra"), create_plan("mule wire zebra")])
    assert get_document_ids(collection, reply, 0) == []
    assert get_document_ids(collection, reply, 1) == ["hit", "other"]
    assert get_text(reply, 1) == "José 🙂 saw mule cash. Mule mule wire."
    assert get_text(reply, 1, slot=1) == "Wire desk mule."
    assert reply["passage_frequencies"][8:12].tolist() == [2, 2, 0, 0]
    assert reply["passage_count"] == 2


def test_weak_passage_after_the_first_has_no_features_and_no_excerpt(collection):
    add_texts(collection, hit="Mule wire, mule wire.", weak="Wire desk.", name="The lavozak desk.")
    reply = search_plans(collection, [create_plan("mule wire zebra lavozak giraffe")])
    slots = {name: slot for slot, name in enumerate(get_document_ids(collection, reply))}
    assert {name for name, slot in slots.items() if get_text(reply, 0, slot)} == {"hit", "name"}
    assert not reply["term_frequencies"][slots["weak"]].any()
    first = search_plans(collection, [create_plan("desk zebra giraffe antelope")])
    assert "desk" in get_text(first)


def test_phrase_must_be_consecutive_in_one_sentence(collection):
    add_texts(
        collection,
        exact="The red truck left. The red falcon paid.",
        inverted="The falcon red paid.",
        separated="The red big falcon paid.",
        split="The truck was red. Falcon paid.",
    )
    assert find_ids(collection, "paid", ["red falcon"]) == ["exact"]
    assert sorted(find_ids(collection, "", ["red falcon", "falcon red"])) == ["exact", "inverted"]


@pytest.mark.parametrize("filler", [FILLER, "Yes indeed. "])
def test_long_document_yields_one_passage_with_the_matching_sentence(collection, filler):
    sentence = "The courier collected gold bars."
    add_texts(collection, long=f"A courier rang. {filler * 400}{sentence} {filler * 400}")
    for plan in create_plan("courier gold"), create_plan("", ["gold bars"]):
        reply = search_plans(collection, [plan])
        assert get_document_ids(collection, reply) == ["long"]
        assert get_text(reply).replace(filler.strip(), "").split() == f"… {sentence} …".split()


def test_excerpt_keeps_a_following_denial_wherever_the_passage_ends(collection):
    sentences = "The courier {} collected gold bars. This was later disproved."
    words = [f"z{'k' * count}" for count in range(1, 60)]
    texts = {
        word: f"{FILLER * index}{sentences.format(word)} {FILLER * (60 - index)}"
        for index, word in enumerate(words)
    }
    add_texts(collection, **texts)
    for word in words:
        for plan in create_plan(word), create_plan("", [word]):
            assert sentences.format(word) in get_text(search_plans(collection, [plan]))


@pytest.mark.parametrize("word_count", [2, 24])
def test_pages_of_a_pattern_list_each_record_once(collection, word_count):
    words = [f"z{letter * 3}k" for letter in "abcdefghijklmnopqrstuvwx"][:word_count]
    generator = np.random.default_rng(0)
    texts = {str(index): " ".join(generator.choice(words, 20 + index)) for index in range(26)}
    add_texts(collection, **texts)
    pages = [find_ids(collection, " ".join(words), top_k=3, page=page) for page in range(1, 11)]
    assert list(map(len, pages)) == [3] * 8 + [2, 0]
    assert sorted(name for page in pages for name in page) == sorted(texts)


def test_frequent_terms_of_a_long_pattern_order_its_candidates(collection):
    rare_words = " ".join(f"z{letter * 3}k" for letter in "abcdefghijklmnop")
    add_texts(collection, **{str(index): "Wire." for index in range(5)})
    add_texts(collection, first=f"{rare_words} cash", best=f"{rare_words} wire")
    assert find_ids(collection, f"{rare_words} wire", top_k=1) == ["best"]


def test_month_is_that_of_the_record(collection):
    days = [
        date(2023, 12, 31),
        date(2024, 1, 1),
        date(2024, 2, 29),
        date(2024, 3, 1),
        date(1900, 3, 1),
    ]
    collection.add_documents(
        [Document(str(day), "Mule.", created_at=datetime.fromisoformat(str(day))) for day in days]
    )
    add_texts(collection, undated="Mule.")
    reply = search_plans(collection, [create_plan("mule")], top_k=6)
    months = dict(zip(get_document_ids(collection, reply), reply["months"][0], strict=True))
    assert months == {str(day): 12 * day.year + day.month - 1 for day in days} | {"undated": 0}


def test_date_filter_includes_its_bounds_in_utc_and_omits_undated_documents(collection):
    dates = {"9": "1970-01-11T01:00+02:00", "10": "1970-01-11T00:00", "11": "1970-01-12T23:59Z"}
    collection.add_documents(
        [Document(day, "Mule.", created_at=datetime.fromisoformat(dates[day])) for day in dates]
    )
    add_texts(collection, undated="Mule.")
    days = {day: date(1970, 1, day + 1) for day in (9, 10, 11)}
    assert sorted(find_ids(collection, "mule", since=days[10], until=days[11])) == ["10", "11"]
    assert find_ids(collection, "", ["mule"], until=days[9]) == ["9"]
    assert find_ids(collection, "mule", since=days[11], until=days[9]) == []


def test_changed_disclosure_applies_to_stored_documents(tmp_path):
    replies, plans = {}, [create_plan("paid", ["identifier:ZX-4471"])]
    modes = {
        "match_only": {"is_quoting": False},
        "exclude": {"excluded_types": frozenset({"sar"})},
        "excerpt": {},
    }
    for disclosure, options in modes.items():
        with open_collection(tmp_path, **options) as collection:
            if not replies:
                collection.add_documents([Document("1", "ZX-4471 paid.", type="sar")])
            replies[disclosure] = search_plans(collection, plans)
    assert replies["match_only"]["kinds"][0, 0] == PassageKind.MATCH_ONLY
    assert not replies["match_only"]["texts"].any()
    with open_collection(tmp_path / "empty") as collection:
        assert replies["exclude"] == search_plans(collection, plans)
    assert get_text(replies["excerpt"]) == "ZX-4471 paid."


def test_expired_search_is_truncated_and_releases_nothing(collection):
    add_texts(collection, hit="Mule.")
    reply = search_plans(collection, [create_plan("mule")], deadline=0)
    assert reply["outcomes"][0] == Outcome.TRUNCATED
    assert not reply["kinds"].any()


def test_inactive_queries_are_not_searched(collection):
    add_texts(collection, hit="Mule.")
    batch = PlanColumns([create_plan("mule", ["mule"])] * 2, 3)
    reply = collection.search(batch, np.array([False, True]), math.inf)
    assert reply["outcomes"].tolist() == [0, Outcome.CONTRIBUTED]
    assert not any(reply[name][index].any() for name, index in batch.locate_query_fields(0))
    assert get_document_ids(collection, reply, 1) == ["hit"]


def test_document_retracted_after_search_is_replaced_by_the_next_best(collection, monkeypatch):
    monkeypatch.setattr(merging, "MAX_DELETED_FRACTION", 1)  # A compaction changes the statistics.
    add_texts(collection, best="Mule mule.", second="Mule cash.", other="Wire.")
    batch = PlanColumns([create_plan("mule"), create_plan("wire")], 1)
    search = Search(encode_plans(batch.plans), 1)
    collection.run_search(search, math.inf)
    version = collection.retraction_version
    collection.retract_documents(["best"])
    assert collection.retraction_version > version
    collection.remove_retracted(search)
    reply = search.get_reply()
    assert get_document_ids(collection, reply) == ["second"]
    assert reply == collection.search(batch, np.ones(2, bool), math.inf)


def test_costly_subject_is_omitted_alone(tmp_path, monkeypatch):
    plans = [create_plan("", ["wire the cash", "falcon"])]
    with open_collection(tmp_path) as collection:
        add_texts(collection, rare="Falcon.", **{str(i): "Wired cash." for i in range(1000)})
        assert not search_plans(collection, plans)["subject_omissions"].any()
        monkeypatch.setattr("fedanswer.member.index.search.BASE_WORK_LIMIT", 100_000)
        reply = search_plans(collection, plans)
    assert reply["outcomes"] == Outcome.CONTRIBUTED
    assert reply["subject_omissions"].tolist() == [Omission.WORK_LIMIT, 0, 0, 0]
    assert reply["subject_grades"].tolist() == [0, Grade.MATCH, 0, 0]


def test_long_plan_prefers_one_rare_word_to_several_routine_ones(collection):
    routine_words = ["cash", "wire", "check", "branch", "teller", "loan"]
    texts = {f"{word}{index}": f"{word}." for word in routine_words for index in range(40)}
    texts |= {f"other{index}": "Paperwork." for index in range(760)}
    add_texts(
        collection, rare="Falcon" + " paperwork" * 5, routine=" ".join(routine_words), **texts
    )
    words = " ".join(["falcon", *routine_words])
    absent_words = " ".join(f"absent{index}" for index in range(25))
    assert find_ids(collection, words, top_k=1) == ["routine"]
    assert find_ids(collection, f"{words} {absent_words}", top_k=1) == ["rare"]
