"""Converts between the cells of a reply and its columns, which are easier to inspect and edit."""

import numpy as np

from fedanswer.common.protocol.cells import HEAD_DTYPE, SLOT_DTYPE
from fedanswer.common.protocol.excerpt_code import decode_excerpt
from fedanswer.common.protocol.fanout import REPLY_HEADER
from fedanswer.common.protocol.plans import encode_plans
from fedanswer.common.protocol.replies import PlanBatch, Records, ReplyTable
from fedanswer.enclave.answering.cell_reader import CellReader
from fedanswer.member.index.reply_columns import PlanColumns, get_reply_dtype
from fedanswer.member.index.search import Search


def create_table(batch: PlanBatch, records: Records) -> ReplyTable:
    """Return what silos with full excerpts send for `records`."""
    table = ReplyTable(batch.size_classes, batch.top_k, np.ones(len(records), bool))
    search = Search(encode_plans(batch.plans), batch.top_k)
    for row, record in enumerate(records):
        search.get_reply()[()] = record
        table.store_reply(row, search.encode_reply(0)[REPLY_HEADER.size :])
    return table


def read_cells(batch: PlanBatch, records: Records) -> CellReader:
    """Return the enclave's view of `records`, as if each had contributed."""
    return CellReader(create_table(batch, records), np.ones(records["outcomes"].shape, bool))


def decode_reply(batch: PlanColumns, reply: bytes | memoryview) -> Records:
    """Return the columns that an honest silo sent as `reply`, with the excerpts in UTF-8."""
    table = ReplyTable(batch.size_classes, batch.top_k, np.ones(1, bool))
    if not table.store_reply(0, reply):
        raise ValueError(f"size={len(reply)} is not that of a reply to these plans")
    cells, record = (
        CellReader(table, np.ones((1, len(batch.plans)), bool)),
        np.zeros((), get_reply_dtype(batch.shape)),
    )
    for name in {"outcomes", "page_states", "record_counts"}.intersection(HEAD_DTYPE.names or ()):
        record[name] = cells.heads[name][:, 0]
    record["silo_flags"] = cells.heads["silo_flags"].max()
    for query, plan in enumerate(batch.plans):
        if plan.terms:
            _decode_features(batch, cells, query, record)
        if cells.slot_counts[query, 0] or cells.heads["has_subjects"][query, 0]:
            _decode_area(batch, cells, query, record)
    return record


def _decode_features(batch: PlanColumns, cells: CellReader, query: int, record: Records) -> None:
    features, start = cells.read_features([query])[0, 0], batch.term_offsets[query]
    for name in ("passage_count", "total_length"):
        record[name] = max(record[name], features[name])
    for name in ("passage_frequencies", "term_rarities"):
        record[name][start : start + len(features[name])] = features[name]
    for name in features["slots"].dtype.names:
        if (values := features["slots"][name]).ndim == 1:
            record[name][query] = values
        else:
            record[name][:, start : start + values.shape[1]] = values


def _decode_area(batch: PlanColumns, cells: CellReader, query: int, record: Records) -> None:
    cell, slot_count = (np.array([query]), np.array([0])), int(cells.slot_counts[query, 0])
    subjects = cells.read_subjects(*cell, np.arange(len(batch.plans[query].subjects)))
    offset = SLOT_DTYPE.itemsize * slot_count
    for column, subject in enumerate(subjects, batch.subject_offsets[query]):
        for name in set(subject.dtype.names) - {"spelling_sizes"}:
            record[name][..., column] = subject[name]
        spelling = cells.read_area(
            query, 0, offset, offset := offset + int(subject["spelling_sizes"])
        )
        record["subject_spellings"][column, : len(spelling)] = list(spelling)
    text, start = b"", offset
    for slot, passage in enumerate(cells.read_slots(*cell, np.arange(slot_count))):
        for name in ("kinds", "record_flags", "months"):
            record[name][query, slot] = passage[name]
        record["references"][query, slot] = list(passage["references"].tobytes())
        content = cells.read_area(query, 0, start, start := offset + int(passage["text_ends"]))
        text += decode_excerpt(content).encode()
        record["text_ends"][query, slot] = len(text)
    record["texts"][batch.text_offsets[query] :][: len(text)] = list(text)
