"""The data sets of the evaluation, by name."""

from benchmarks.quality import labelled, parties, patterns, subjects
from benchmarks.quality.cases import Builders, Options

MODULES = (labelled, parties, patterns, subjects)


def list_datasets(options: Options) -> Builders:
    """Return a builder for each data set of MODULES."""
    return {
        name: build for module in MODULES for name, build in module.list_datasets(options).items()
    }
