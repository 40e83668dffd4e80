"""The stopped cluster that a release wrote (see write_fixture.py), and its upgrade."""

import json
import re
import tarfile
from contextlib import contextmanager
from pathlib import Path

from tests.compatibility.deployment import ALDER, DIRECTORY_PLACEHOLDER, Deployment

ANSWER_NAMES = (
    "before-key-rotation",
    "identifier",
    "pattern",
    "partial-match",
    "no-match",
    "excluded-silo",
    "missed-silo",
    "date-range",
)
COORDINATORS_PATTERN = re.compile(r"coordinators = \[.*?\]", re.DOTALL)


class Release:
    def __init__(self, version):
        self.version = version
        self.fixture_file = Path(__file__).with_name(f"release-{version}.tar.xz")

    def read_text(self, path):
        with tarfile.open(self.fixture_file) as archive:
            return archive.extractfile(f"./{path}").read().decode()

    def extract_deployment(self, output_directory):
        with tarfile.open(self.fixture_file) as archive:
            archive.extraction_filter = getattr(tarfile, "tar_filter", None)  # Since Python 3.11.4.
            archive.extractall(output_directory)
        deployment = Deployment(output_directory)
        deployment.relocate_paths(DIRECTORY_PLACEHOLDER, output_directory)
        return deployment


@contextmanager
def run_upgraded_cluster(deployment):
    """`cluster up` builds the current image, has the members approve it, and picks free ports."""
    try:
        deployment.run_cluster_command("up")
        member_profile = (deployment.directory / f"members/{ALDER}/profile.toml").read_text()
        [coordinators] = COORDINATORS_PATTERN.findall(member_profile)
        for name in ("alice", "auditor", "revoked"):
            path = deployment.directory / f"{name}.toml"
            path.write_text(COORDINATORS_PATTERN.sub(coordinators, path.read_text()))
        yield deployment
    finally:
        deployment.run_cluster_command("down")


def read_expected_answer(deployment, name):
    return (deployment.directory / f"expected/{name}.answer").read_bytes().decode()


def assert_answers_are_unchanged(deployment):
    for name in ANSWER_NAMES:
        expected_output = read_expected_answer(deployment, name)
        assert deployment.run_request("fetch", json.loads(expected_output)["id"]) == expected_output
