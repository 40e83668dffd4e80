import os

from fedanswer.common import config
from fedanswer.platform.isolation import create_memory_file


def test_every_new_parent_directory_is_synced(tmp_path, monkeypatch):
    synced_directories = []
    monkeypatch.setattr(config, "sync_directory", synced_directories.append)
    config.write_file(tmp_path / "first/second/file", b"content")
    assert synced_directories == [tmp_path, tmp_path / "first", tmp_path / "first/second"]


def test_memory_file_does_not_need_memfd_create_in_python(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with create_memory_file(b"content") as file:
        assert os.pread(file.fileno(), 100, 0) == b"content"
