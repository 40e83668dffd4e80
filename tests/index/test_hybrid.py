import numpy as np
import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.member.index import building
from tests.index.support import create_plan, find_ids, open_collection, search_plans


class BirdModel:
    """Embeds texts that name a bird along one axis, and all others along the other."""

    fingerprint, dimension_count = "birds", 2

    def embed_texts(self, texts):
        axes = [int(any(bird in text.lower() for bird in ("falcon", "heron"))) for text in texts]
        return 127 * np.eye(2, dtype=np.int8)[axes]


@pytest.mark.parametrize("engine", ["numba", "tantivy"])
def test_added_model_finds_synonyms_within_filters_and_retractions(tmp_path, monkeypatch, engine):
    monkeypatch.setattr(building, "_load_model_once", lambda name: BirdModel())
    with open_collection(tmp_path, engine) as collection:
        texts = {"heron": "A heron paid cash twice.", "retracted": "Heron.", "wire": "A wire."}
        collection.add_documents([Document(*row) for row in texts.items()])
        assert find_ids(collection, "falcon") == []
    with open_collection(tmp_path, engine, embedding_model="birds") as collection:
        collection.retract_documents(["retracted"])
        for _ in range(2):
            assert find_ids(collection, "falcon") == ["heron"]
            assert find_ids(collection, "falcon", first_day=0) == []
            assert find_ids(collection, "falcon", ["wire"]) == ["wire"]
            reply = search_plans(collection, [create_plan("falcon"), create_plan("wire")])
            assert reply["similarities"].tolist() == [[255, 0, 0], [255, 0, 0]]
            collection.compact()


def test_similar_passage_below_the_lexical_top_three_is_released(tmp_path, monkeypatch):
    monkeypatch.setattr(building, "_load_model_once", lambda name: BirdModel())
    texts = {f"wire-{index}": "Wire, wire, wire." for index in range(3)}
    texts |= {f"heron-{index}": "A heron." for index in range(5)}
    texts |= {"both": "A heron sent one wire to a bank."}
    with open_collection(tmp_path, "numba", embedding_model="birds") as collection:
        collection.add_documents([Document(*row) for row in texts.items()])
        first, second, third = find_ids(collection, "falcon wire", top_k=3)
    assert (first[:4], second, third[:5]) == ("wire", "both", "heron")
