"""A batch as a silo holds it: columns of bytes, with no object for each query."""

from collections.abc import Iterator, Sequence

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.fanout import (
    MAX_SILO_BATCH_QUERIES,
    SearchBatch,
    Section,
)
from fedanswer.common.protocol.pages import SHORT_CALL_ID_BYTES
from fedanswer.common.protocol.policy import MAX_TOP_K
from fedanswer.member.index.kernels.strings import are_columns_ascii
from fedanswer.member.index.search import Search


class ReceivedBatch(SearchBatch, frozen=True, gc=False):
    """Its strings stay encoded, which is how kernels read them and the release log stores them."""

    askers: msgspec.Raw  # type: ignore[assignment]
    purposes: msgspec.Raw  # type: ignore[assignment]
    padding: msgspec.Raw

    def list_askers(self) -> list[str]:
        return decode_message(memoryview(self.askers), list[str])


def locate_sections(sections: Sequence[Section]) -> Iterator[tuple[Section, range]]:
    """Yield each section with the indexes of its queries in the batch."""
    start = 0
    for section in sections:
        yield section, range(start, start := start + section.query_count)


def decode_batch(payload: bytes) -> tuple[ReceivedBatch, Search]:
    """Return a batch whose fields agree with each other and its plans, or raise ProtocolError."""
    batch = decode_message(payload, ReceivedBatch)
    search = Search(batch.plans, batch.top_k)
    query_count = search.query_count
    if not (
        batch.top_k <= MAX_TOP_K
        and 0 < query_count <= MAX_SILO_BATCH_QUERIES
        and len(batch.call_ids) == SHORT_CALL_ID_BYTES * query_count
        and len(batch.bulk_flags) in (0, query_count)
        and sum([section.query_count for section in batch.sections]) == query_count
        and (
            are_columns_ascii(bytes(batch.askers), bytes(batch.purposes), query_count)
            or _are_columns_valid(decode_message(payload, SearchBatch), query_count)
        )
    ):
        message = f"The batch with query_count={query_count} and top_k={batch.top_k} is malformed"
        raise ProtocolError("malformed_plan", message)
    return batch, search


def _are_columns_valid(batch: SearchBatch, query_count: int) -> bool:
    has_members = all("/" in asker for asker in batch.askers)
    return has_members and query_count == len(batch.askers) == len(batch.purposes)
