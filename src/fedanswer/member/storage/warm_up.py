"""Loads each group of kernels by running it on minimal input. As a program, fills their cache."""

import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.common.protocol.plans import Plan, SubjectPlan, encode_plan
from fedanswer.common.protocol.query import Part
from fedanswer.member.disclosure.normalization import normalize_text
from fedanswer.member.disclosure.topics import map_topic_model
from fedanswer.member.index.arrays import create_slots, get_workspace, pack_references
from fedanswer.member.index.kernels.accounts import (
    ACCOUNT_DTYPE,
    ENTRY_DTYPE,
    charge_accounts,
    find_accounts,
    find_upcoming_rows,
)
from fedanswer.member.index.kernels.batch import HEADER_INDEXES
from fedanswer.member.index.kernels.budgets import admit_queries, charge_passages
from fedanswer.member.index.kernels.calls import CALL_TABLE_DTYPE, add_call_ids
from fedanswer.member.index.kernels.compiler import fill_cache
from fedanswer.member.index.kernels.deletions import subtract_passages
from fedanswer.member.index.kernels.dictionary import fill_slots
from fedanswer.member.index.kernels.page_faults import BLOCK_DTYPE, HANDLER_DTYPE, serve_page_faults
from fedanswer.member.index.kernels.pages import PAGE_DTYPE, record_pages
from fedanswer.member.index.kernels.plans import count_lookups
from fedanswer.member.index.kernels.search import search_batch
from fedanswer.member.index.kernels.strings import are_columns_ascii
from fedanswer.member.index.lookups import encode_lookups
from fedanswer.member.index.search import Search
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.storage.building import SegmentBuilder
from fedanswer.member.vectors.table import load_word_table
from fedanswer.member.vectors.tags import load_tag_table

_REFERENCES = pack_references([bytes(REFERENCE_BYTES)])


def prepare_kernels() -> None:
    """Compile what this machine has not compiled, and load what the query path uses."""
    fill_cache(__name__, tuple(_GROUPS))
    map_topic_model()  # Otherwise the first import would wait for the fit.
    _load_admission_kernels()
    _load_lookup_kernels()
    _load_search_kernel()
    normalize_text("Zoë")  # Otherwise one accented name makes every silo import ftfy at once.


def load_indexing_kernels() -> None:
    """Load the kernels of merges, whose first use would otherwise hold the GIL under load."""
    with tempfile.TemporaryDirectory() as directory:
        builder = SegmentBuilder(Path(directory))
        encoded = msgspec.msgpack.encode(Document("1", "Ana Lopez called."))
        segment = builder.open_segment(builder.build_segment([encoded], _REFERENCES, False))
        builder.merge_segments(Snapshot([SegmentView(segment)]), False)


def _load_search_kernel() -> None:
    snapshot, batch = Snapshot([]), np.empty(0, np.uint8)
    tables = snapshot.table, snapshot.saturations, load_word_table(), load_tag_table()
    search_batch(batch, *tables, get_workspace(), 0)


def _load_lookup_kernels() -> None:
    search = Search(encode_plan(Plan((SubjectPlan((Part("name", "Zoë López"),)),))), top_k=1)
    count_lookups(search.batch)
    search.encode_reply(0)
    encode_lookups(search)


def _load_admission_kernels() -> None:
    Snapshot([]).find_documents(_REFERENCES)
    serve_page_faults(np.zeros(0, HANDLER_DTYPE), np.zeros(0, BLOCK_DTYPE))
    accounts, counts = np.zeros(1, ACCOUNT_DTYPE), np.zeros(0, np.int64)
    slots, askers = create_slots(0), msgspec.msgpack.encode([])
    fill_slots(np.zeros(0, np.uint64), slots)
    subtract_passages(Snapshot([]).table, counts, np.zeros(0, np.int32), get_workspace())
    are_columns_ascii(askers, askers, 0)
    add_call_ids(np.zeros(1, CALL_TABLE_DTYPE), b"", 1, 1)
    accounts["row_count"], entries = 1, np.zeros((2, 0), ENTRY_DTYPE)
    table = accounts, slots, np.zeros(0, np.uint8)
    find_accounts(*table, askers, entries[0], b"")
    charge_accounts(accounts, entries[0], b"", 1)
    find_upcoming_rows(accounts, np.zeros(1, np.int64), False)
    batch = np.zeros(8 * len(HEADER_INDEXES), np.uint8)  # It has no query.
    admit_queries(batch, entries, askers, b"", 1, *table, *table)
    charge_passages(batch, entries, b"", 1, accounts)
    record_pages(batch, askers, b"", 1, np.zeros(0, np.uint64), np.zeros(0, PAGE_DTYPE), 0)


_GROUPS = {
    "admission": _load_admission_kernels,
    "search": _load_search_kernel,
    "lookups": _load_lookup_kernels,
    "indexing": load_indexing_kernels,
}

if __name__ == "__main__":
    _GROUPS[sys.argv[1]]()
