import shutil

import pytest

from tests.archive.seaweedfs import CLIENT_ENVIRONMENT, run_seaweedfs


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    """The URL of an empty bucket, and its server's process."""
    if not shutil.which("weed"):
        pytest.skip("SeaweedFS's `weed` is not on PATH")
    for name, value in CLIENT_ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    with run_seaweedfs(tmp_path / "s3") as server:
        yield server
