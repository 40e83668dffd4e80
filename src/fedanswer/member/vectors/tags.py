"""The fitted weights that tag a passage with typologies (journal/typology-tags.md).

`python -m benchmarks.quality.fit` writes `tags.bin`. Segments store tags, so a new table needs a
new ANALYZER_VERSION.
"""

import mmap
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

TAG_TABLE_PATH = Path(__file__).with_suffix(".bin")
TAG_TERM_COUNT = 1 << 14
TAG_SLOT_COUNT = 2 * TAG_TERM_COUNT
# The first two columns give the log odds that a text reports an incident, and no routine business
# or cleared alert. Each later column is a tag: the log odds of a typology's topic against none.
AFFIRMED_COLUMN, NEGATED_COLUMN, FIRST_TAG = range(3)
TAG_COLUMN_COUNT = 128
# Log odds are `bias + sum(weights) / (WEIGHT_SCALE * sqrt(term_count + PRIOR_TERM_COUNT))`.
WEIGHT_SCALE = 4
PRIOR_TERM_COUNT = 16

TAG_TABLE_DTYPE = np.dtype(
    [
        ("weights", "i1", (TAG_TERM_COUNT, TAG_COLUMN_COUNT)),
        ("cue_tags", "<i8", (TAG_TERM_COUNT, TAG_COLUMN_COUNT // 64)),  # Of which it is a cue.
        ("terms", "<u8", TAG_TERM_COUNT),
        ("slots", "<i4", TAG_SLOT_COUNT),  # Linear-probing hash table of rows.
        ("incident_bias", "<f8"),
        ("topic_bias", "<f8"),
    ]
)


@cache
def load_tag_table() -> NDArray[Any]:
    """Return an array of one TAG_TABLE_DTYPE record, whose memory all processes share."""
    with TAG_TABLE_PATH.open("rb") as file:
        return np.frombuffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ), TAG_TABLE_DTYPE)
