"""Fixtures for the `release` that a test module defines."""

import json

import pytest

from tests.compatibility.release import run_upgraded_cluster


@pytest.fixture(scope="module")
def expected(release):
    return json.loads(release.read_text("expected/outputs.json"))


@pytest.fixture
def stopped_cluster(release, tmp_path_factory):
    return release.extract_deployment(tmp_path_factory.mktemp("release"))


@pytest.fixture(scope="module")
def cluster(release, tmp_path_factory):
    deployment = release.extract_deployment(tmp_path_factory.mktemp("release"))
    with run_upgraded_cluster(deployment):
        yield deployment
