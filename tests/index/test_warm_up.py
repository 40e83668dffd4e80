"""Nothing slow is left for the first import or question."""

import subprocess
import sys

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.member import preparation
from fedanswer.member.disclosure import topics
from tests.index.support import open_collection


@pytest.fixture
def mapped_names(monkeypatch):
    names, map_cached_file = [], topics.map_cached_file

    def record_name(name, build_content):
        names.append(name)
        return map_cached_file(name, build_content)

    monkeypatch.setattr(topics, "map_cached_file", record_name)
    return names


def test_topic_model_is_fitted_before_a_collection_opens(tmp_path, mapped_names):
    with open_collection(tmp_path):
        assert any(name.startswith("topics-") for name in mapped_names)


def test_accented_name_of_a_query_loads_no_module():
    program = """
import sys
from fedanswer.member.storage.warm_up import prepare_kernels
from fedanswer.member.index.lookups import normalize_text
prepare_kernels()
names = set(sys.modules)
normalize_text("José Núñez")
assert not sys.modules.keys() - names
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_installation_continues_without_word_vectors(monkeypatch, capsys):
    def fail_download(digest):
        raise FedanswerError("word_vectors_unavailable", "No network")

    monkeypatch.setattr(preparation, "load_word_table", fail_download)
    preparation.fill_caches()
    assert "No network" in capsys.readouterr().err
