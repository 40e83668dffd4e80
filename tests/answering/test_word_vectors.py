import hashlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy
from tokenizers import Tokenizer, models

from fedanswer import Client
from fedanswer.cluster import local
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.index.kernels.compiler import CACHE_DIRECTORY
from fedanswer.member.storage.warm_up import prepare_kernels
from fedanswer.member.text.terms import hash_word
from fedanswer.member.vectors.model import FILE_NAMES, read_model
from fedanswer.member.vectors.table import UNLISTED_WORD, load_word_table
from tests.support import expect_error, wait_until


def write_model(directory):
    """Write a model in which only "gem" and "jewel" are related, and return its digest."""
    vocabulary = {"[UNK]": 0, "gem": 1, "jewel": 2, "truck": 3}
    vectors = np.float32([[0, 0], [1, 1], [1, 1], [1, -1]]).repeat(16, axis=1)
    tokenizer = Tokenizer(models.WordLevel(vocabulary, "[UNK]"))
    contents = safetensors.numpy.save({"embeddings": vectors}), tokenizer.to_str().encode()
    directory.mkdir(exist_ok=True)
    for name, content in zip(FILE_NAMES, contents, strict=True):
        (directory / name).write_bytes(content)
    return hashlib.sha256(b"".join(contents)).hexdigest()


def test_table_has_the_vectors_of_a_directory_and_public_rarities(tmp_path):
    (table,) = load_word_table(write_model(tmp_path), tmp_path)
    rows = [table["terms"].tolist().index(hash_word(word)) for word in ("Gems", "jewel", "trucks")]
    gem, jewel, truck = table["vectors"][rows].astype(int)
    assert gem @ jewel == gem @ gem > 0 == gem @ truck
    assert (
        table["rarities"][rows[2]] < table["rarities"][rows[0]] < table["rarities"][UNLISTED_WORD]
    )


def test_model_with_another_digest_is_refused(tmp_path):
    with pytest.raises(FedanswerError, match=f"but {tmp_path} has {write_model(tmp_path)}"):
        load_word_table("0" * 64, tmp_path)


def test_cluster_does_not_start_without_word_vectors_after_a_programming_error(
    start_cluster, monkeypatch
):
    corpus = {"a": [{"id": "1", "text": "A smuggled jewel was pawned."}]}
    monkeypatch.setattr(local, "HUB_DIGEST", "1" * 64)
    monkeypatch.setattr("fedanswer.member.vectors.model._download_file", lambda: None)
    with pytest.raises(TypeError):
        start_cluster(corpus)
    monkeypatch.setattr("fedanswer.member.vectors.table.read_model", lambda *_: (b"", b""))
    with expect_error("internal_error"):
        start_cluster(corpus)


def test_silo_is_missed_until_it_has_the_pinned_model(start_cluster, tmp_path, monkeypatch):
    model_directory, hidden_directory = tmp_path / "model", tmp_path / "hidden"
    cache_directory = tmp_path / "cache"
    cache_directory.mkdir()
    prepare_kernels()
    (cache_directory / CACHE_DIRECTORY.name).symlink_to(CACHE_DIRECTORY)
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(cache_directory))
    monkeypatch.setattr(local, "HUB_DIGEST", write_model(model_directory))
    corpus = {name: [{"id": "1", "text": "A smuggled jewel was pawned."}] for name in "ab"}
    cluster = start_cluster(corpus, quorum=1, word_vector_directory=str(model_directory))

    def ask_question():
        with Client.from_profile(cluster.get_profile_path("a")) as client:
            return client.ask("smuggled gems pawned", investigator="alice", wait_for_all=True)

    def restore_model():
        try:
            wait_until(lambda: "word vectors" in cluster.get_node("b").waiting_for)
            return ask_question()
        finally:
            hidden_directory.rename(model_directory)

    cluster.stop_node("b")
    model_directory.rename(hidden_directory)
    for path in cache_directory.glob("words-*"):
        path.unlink()
    with ThreadPoolExecutor() as executor:
        early_answer = executor.submit(restore_model)
        cluster.start_node("b")
    assert early_answer.result().missed_deadline == ["b"]
    matches = [(item.silo, item.is_partial, item.missing_terms) for item in ask_question().matches]
    assert matches == [("a", False, []), ("b", False, [])]


def test_cluster_that_cannot_get_the_model_says_so_and_pins_none(tmp_path, image_file, monkeypatch):
    monkeypatch.setattr(local, "load_word_table", lambda digest, _: read_model(digest, tmp_path))
    messages = []
    with local.LocalCluster(tmp_path / "cluster", messages.append) as cluster:
        cluster.up(None, ClusterSettings(gateway=False), image_file)
        assert PolicyChain.read(cluster.layout.policy_file).current.word_vector_digest is None
        with Client.from_profile(cluster.get_profile_path(cluster.silo_names[0])) as client:
            assert client.ask("Who has seen fake job adverts?", investigator="alice").matches
    assert any("words match only exactly" in message for message in messages)
