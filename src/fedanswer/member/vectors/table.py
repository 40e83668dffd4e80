"""The rarity and vector of each frequent English term, in one memory-mapped table.

The table is keyed by the index's terms, so a search needs no tokenizer.
"""

import hashlib
import subprocess
import sys
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import FedanswerError
from fedanswer.member.cache import map_cached_file
from fedanswer.member.vectors.model import read_model

WORD_COUNT = 1 << 16
SLOT_COUNT = 2 * WORD_COUNT
DIMENSION_COUNT = 256
VECTOR_SCALE = 300  # The length of a vector. Few components reach the limit of an int8.
UNLISTED_WORD = WORD_COUNT - 1  # The row of every other term: the highest rarity, and no vector.

WORD_TABLE_DTYPE = np.dtype(
    [
        ("vectors", "i1", (WORD_COUNT, DIMENSION_COUNT)),
        ("terms", "<u8", WORD_COUNT),
        ("slots", "<i4", SLOT_COUNT),  # Linear-probing hash table of rows.
        ("rarities", "u1", WORD_COUNT),  # As in a reply.
        ("norms", "u1", WORD_COUNT),  # A word's weight in a sentence; zero for a function word.
        ("has_vectors", "<i8"),
    ]
)
_SOURCES = (
    "vectors/table vectors/building text/lexicon text/terms text/words index/kernels/dictionary"
)

WordTable = NDArray[Any]  # One WORD_TABLE_DTYPE record.


@cache
def load_word_table(digest: str | None = None, directory: Path | None = None) -> WordTable:
    """Return the table of the model with `digest`, or a table without vectors for None.

    The model is read and verified only if this machine has not built its table.
    """

    def build_content() -> bytes:
        # A child process frees the memory of the tokenizer and the word list when it exits.
        command = [sys.executable, "-P", "-m", "fedanswer.member.vectors.building"]
        files = msgspec.msgpack.encode(read_model(digest, directory) if digest else None)
        result = subprocess.run(command, input=files, stdout=subprocess.PIPE)
        if result.returncode:
            message = f"Building the word table failed with exit_code={result.returncode}"
            raise FedanswerError("internal_error", message)
        return result.stdout

    sources = [(Path(__file__).parents[1] / f"{name}.py").read_bytes() for name in _SOURCES.split()]
    identity = repr((digest, sources, version("wordfreq"), version("pystemmer"))).encode()
    name = f"words-{hashlib.sha256(identity).hexdigest()[:32]}.bin"
    return np.frombuffer(map_cached_file(name, build_content), WORD_TABLE_DTYPE)
