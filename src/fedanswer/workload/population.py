"""Import of generated corpora straight into running silos, without a corpus file."""

import itertools
import multiprocessing
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path

from fedanswer import SiloAdmin
from fedanswer.workload.corpus import Consortium, count_chunks


def populate_silos(
    consortium: Consortium, config_paths: Sequence[Path], document_count: int, process_count: int
) -> None:
    """Import each silo's corpus, using `process_count` generator processes in all."""
    stream_count = min(max(1, process_count // len(config_paths)), count_chunks(document_count))
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        imports = [
            pool.submit(_import_chunks, consortium, path, document_count, start, stream_count)
            for path, start in itertools.product(config_paths, range(stream_count))
        ]
        for future in imports:
            future.result()


@cache
def _intern_consortium(consortium: Consortium) -> Consortium:
    """Return the first equal one that this process received, whose rings are already drawn."""
    return consortium


def _import_chunks(
    consortium: Consortium, config_path: Path, mean_count: int, first_chunk: int, chunk_step: int
) -> None:
    consortium = _intern_consortium(consortium)
    with SiloAdmin.from_config(config_path) as admin:
        silo_index = consortium.get_silo_index(admin.member)
        document_count = consortium.count_documents(silo_index, mean_count)
        chunk_indexes = range(first_chunk, count_chunks(document_count), chunk_step)
        chunks = (consortium.generate_rows(silo_index, document_count, i) for i in chunk_indexes)
        admin.import_documents(itertools.chain.from_iterable(chunks))
