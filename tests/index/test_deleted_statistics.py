"""A reply does not depend on a retracted, restricted or replaced record, even before compaction."""

from random import Random

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.storage import merging
from tests.index.support import create_plan, open_collection, search_plans

WORDS = ["wire", "cash", "check", "puppy", "falcon", "branch", "teller", "loan", "zorblax"]
FIELDS = ("passage_count", "total_length", "passage_frequencies", "references", "lengths")
PLANS = [create_plan(f"{first} {second}") for first in WORDS[::3] for second in WORDS[2::3]]


def create_documents(prefix, words, count):
    """Lengths differ, so no two scores are equal. Long documents have several passages."""
    random = Random(0)
    return [
        Document(f"{prefix}{i}", " ".join(f"{w} seen." for w in random.choices(words, k=3 + 7 * i)))
        for i in range(count)
    ]


@pytest.mark.parametrize("is_restricted", [False, True], ids=["retracted", "restricted"])
def test_reply_equals_that_of_a_silo_without_the_record(tmp_path, monkeypatch, is_restricted):
    monkeypatch.setattr(merging, "MAX_DELETED_FRACTION", 1)
    monkeypatch.setattr(merging, "IDLE_DELAY_S", 600)

    def read_fields(collection):
        reply = search_plans(collection, PLANS)
        return {name: reply[name].tolist() for name in FIELDS}

    kept, withdrawn = create_documents("K", WORDS[:-1], 20), create_documents("W", WORDS, 30)
    with open_collection(tmp_path / "without") as collection:
        collection.add_documents(kept)
        expected = read_fields(collection)
    with open_collection(tmp_path / "with") as collection:
        collection.add_documents(kept + withdrawn)
        for part in (withdrawn[:10], withdrawn[10:]):
            if is_restricted:
                collection.add_documents([replace(item, is_restricted=True) for item in part])
            else:
                collection.retract_documents([item.id for item in part])
        assert read_fields(collection) == expected
    with open_collection(tmp_path / "with") as collection:
        assert read_fields(collection) == expected
