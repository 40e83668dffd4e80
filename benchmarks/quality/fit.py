"""Fit the tag table and the pattern models, and rewrite `tags.bin` and `parameters.py`.

The table is fitted to the labelled patterns too. The models must learn its scores for unseen text,
so those patterns are searched with a second table, which is fitted to the notes alone.
"""

import argparse
import os
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from benchmarks.quality.anchors import create_anchor_examples
from benchmarks.quality.fit_tags import fit_table, load_complaints
from benchmarks.quality.pattern_examples import (
    VECTOR_MODES,
    SearchedSet,
    create_examples,
    search_tuning_set,
)
from benchmarks.quality.patterns import TUNING_PATTERN_SETS
from benchmarks.quality.tag_examples import load_notes
from benchmarks.quality.training import (
    Examples,
    distil_models,
    format_model,
    join_examples,
    train_model,
)
from benchmarks.quality.tuning_sets import TUNING_SETS
from fedanswer.enclave.answering import parameters
from fedanswer.member.vectors import tags

TEACHER_COUNT = 5
TAG_PATTERN_SETS = TUNING_PATTERN_SETS + "ac"  # These two repeat the questions of others.

_TABLE_PATH = tags.TAG_TABLE_PATH
ModelKey = tuple[bool, bool]  # See `parameters`.


def write_table(data_directory: Path, path: Path, set_names: Iterable[str]) -> None:
    table = fit_table(load_notes(set_names), load_complaints(data_directory))
    path.unlink(missing_ok=True)  # Other processes may have mapped it.
    path.write_bytes(table.tobytes())


def _select_table(path: Path) -> None:
    tags.TAG_TABLE_PATH = path
    tags.load_tag_table.cache_clear()


def _collect_anchors(has_word_vectors: bool) -> Examples:
    _select_table(_TABLE_PATH)
    return create_anchor_examples(has_word_vectors)


def search_with_table(data_directory: Path, held_out_path: Path, index: int) -> list[SearchedSet]:
    """Search TUNING_SETS[index] with a tag table that is not fitted to its records."""
    name = TUNING_SETS[index].name
    is_fitted = name == "patterns" or "typologies" in name
    _select_table(held_out_path if is_fitted else _TABLE_PATH)
    return search_tuning_set(data_directory, index)


def _collect_examples(
    data_directory: Path, held_out_path: Path, index: int
) -> list[tuple[bool, Examples]]:
    searched_sets = search_with_table(data_directory, held_out_path, index)
    return [(each.has_word_vectors, create_examples(each)) for each in searched_sets]


def fit_models(pool: Executor, examples: Mapping[ModelKey, Examples]) -> dict[ModelKey, str]:
    """Return the table of parameters for each key."""
    teachers = {
        key: pool.map(partial(train_model, subset), range(TEACHER_COUNT))
        for key, subset in examples.items()
    }
    anchors = dict(zip(VECTOR_MODES, pool.map(_collect_anchors, VECTOR_MODES), strict=True))
    models = {
        key: pool.submit(
            distil_models, subset, list(teachers[key]), anchors[key[0]].select_model(key[1])
        )
        for key, subset in examples.items()
    }
    return {key: format_model(model.result()) for key, model in models.items()}


def group_examples(parts: Sequence[tuple[bool, Examples]]) -> dict[ModelKey, Examples]:
    """Return each model's examples, given those with and without word vectors."""
    return {
        (has_vectors, has_cues): join_examples(
            part.select_model(has_cues) for m, part in parts if m == has_vectors
        )
        for has_vectors in VECTOR_MODES
        for has_cues in (False, True)
    }


def write_parameters(tables: Mapping[ModelKey, str]) -> None:
    """Replace the tables, and keep the module's docstring."""
    items = "".join(f'    {key}: """\n{table}\n""",\n' for key, table in tables.items())
    content = f'"""{parameters.__doc__}"""\n\nTABLES = {{\n{items}}}'
    Path(parameters.__file__).write_text(f"# ruff: noqa: E501\n{content}\n")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality.fit", description=__doc__)
    parser.add_argument("data_directory", type=Path, help="public corpora; see docs/quality.md")
    parser.add_argument("--process-count", type=int, default=4)
    options = parser.parse_args()
    # The order of a sum must not depend on the number of cores, nor that of a set on the process.
    os.environ |= {"OPENBLAS_NUM_THREADS": "1", "PYTHONHASHSEED": "0"}
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(options.process_count, get_context("spawn")) as pool,
    ):
        paths = _TABLE_PATH, Path(directory, "held-out.bin")
        list(pool.map(partial(write_table, options.data_directory), paths, [TAG_PATTERN_SETS, ""]))
        collect = partial(_collect_examples, options.data_directory, paths[1])
        parts = [part for each in pool.map(collect, range(len(TUNING_SETS))) for part in each]
        write_parameters(fit_models(pool, group_examples(parts)))


if __name__ == "__main__":
    main()
