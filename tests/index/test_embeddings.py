import sys

import numpy as np
import pytest
from model2vec import StaticModel
from tokenizers import Tokenizer, models, pre_tokenizers

from fedanswer.common.errors import UsageError
from fedanswer.member.index.embeddings import load_embedding_model


def save_model(directory, mule_vector):
    tokenizer = Tokenizer(models.WordPiece({"[UNK]": 0, "mule": 1}, unk_token="[UNK]"))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    StaticModel(np.array([[0, 0], mule_vector], np.float32), tokenizer).save_pretrained(directory)
    return str(directory)


def test_model_in_a_directory_gives_scaled_unit_vectors(tmp_path):
    model = load_embedding_model(save_model(tmp_path / "first", [3, 4]))
    assert model.embed_texts(["mule", "unknown", ""]).tolist() == [[76, 102], [0, 0], [0, 0]]
    assert model.embed_texts([]).shape == (0, 2)
    assert (
        model.fingerprint
        != load_embedding_model(save_model(tmp_path / "second", [4, 3])).fingerprint
    )


def test_directory_without_a_model_is_a_usage_error(tmp_path):
    with pytest.raises(UsageError, match="cannot be loaded"):
        load_embedding_model(str(tmp_path))


def test_missing_extra_names_the_remedy(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "model2vec", None)
    with pytest.raises(UsageError, match=r"fedanswer\[hybrid\]"):
        load_embedding_model(str(tmp_path))
