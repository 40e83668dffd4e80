"""What the ledger must learn of a commit. It needs no text, so it can cover many batches."""

from collections.abc import Sequence
from typing import Protocol

import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.ingest.changes import UNMARKED, get_marking_level
from fedanswer.member.ingest.recovery import Candidates
from fedanswer.member.storage.identity_keys import compute_file_digest

# `tombstone` is encoded. It and `file_digest` are 0 for other records.
DETAILS_DTYPE = np.dtype([("tombstone", object), ("file_digest", np.uint64), ("is_marked", bool)])


class VersionPlan(Protocol):
    """The fields are those of a BatchPlan."""

    @property
    def keys(self) -> Array: ...

    @property
    def digests(self) -> Array: ...

    @property
    def is_written(self) -> Array: ...

    @property
    def earlier_pairs(self) -> tuple[Array, Array]: ...

    @property
    def candidates(self) -> Candidates | None: ...

    def describe_records(self, is_selected: Array) -> Array:
        """Return the DETAILS_DTYPE of the selected ones of `keys`."""


def describe_records(records: Sequence[Document]) -> Array:
    details = np.zeros(len(records), DETAILS_DTYPE)
    details["is_marked"] = [get_marking_level(item) != UNMARKED for item in records]
    for index, item in enumerate(records):
        if item.tombstone:
            details["tombstone"][index] = encode_message(item)
        elif item.identity == "path":
            details["file_digest"][index] = compute_file_digest(item)
    return details
