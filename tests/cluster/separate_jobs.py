"""Clusters with a national deployment's kinds of processes, but only a few silos."""

from contextlib import contextmanager
from shutil import copytree, ignore_patterns

from fedanswer.platform.builder import PACKAGE_DIRECTORY, build_image
from tests.conftest import open_cluster_factory

# Each replica has a leaf and a root, and one has no store.
MIXED_LAYOUT = {"aggregator_count": 2, "aggregator_replica_count": 1}


def separate_jobs(package):
    """Make the aggregators of `package` divide their jobs, and use several leaves."""
    for name, constant in (("jobs", "MAX_SMALL_ROSTER"), ("routes", "MIN_SILOS_PER_LEAF")):
        with (package / f"enclave/aggregator/{name}.py").open("a") as file:
            file.write(f"{constant} = {constant} and 1\n")


@contextmanager
def open_separated_factory(tmp_path_factory):
    package = tmp_path_factory.mktemp("separated") / "fedanswer"
    separate_jobs(copytree(PACKAGE_DIRECTORY, package, ignore=ignore_patterns("__pycache__")))
    build_image(image_file := package.with_name("enclave.zip"), package)
    with open_cluster_factory(tmp_path_factory, image_file) as start_cluster:
        yield start_cluster
