import gzip
import os
import tracemalloc

import pytest

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import Document
from fedanswer.member.importers import get_total_bytes, read_documents
from tests.importers.documents import create_keyed_document

LINE = b'{"id": "1", "text": "First"}\n'


def test_directory_is_read_recursively_in_name_order(tmp_path):
    (tmp_path / "b").mkdir()
    (tmp_path / "c.txt").write_text("Third")
    (tmp_path / "b" / "NOTES.CSV").write_text("text\nSecond\n")
    (tmp_path / "b" / "cycle").symlink_to(tmp_path)
    (tmp_path / "a.jsonl.gz").write_bytes(gzip.compress(LINE))
    (tmp_path / ".DS_Store").write_text("Ignored")
    assert [row.text for row in read_documents([tmp_path])] == ["First", "Second", "Third"]


def test_missing_path_fails_before_the_first_row(tmp_path):
    (tmp_path / "a.jsonl").write_bytes(LINE)
    with pytest.raises(UsageError, match="absent"):
        next(read_documents([tmp_path / "a.jsonl", tmp_path / "absent"]))


def test_pipe_yields_a_row_before_it_is_closed():
    read_descriptor, write_descriptor = os.pipe()
    paths = [f"/dev/fd/{read_descriptor}"]
    os.write(write_descriptor, LINE)
    rows = read_documents(paths)
    assert get_total_bytes(paths) is None
    assert next(rows) == create_keyed_document("1", "First")
    os.close(write_descriptor)
    assert list(rows) == []
    os.close(read_descriptor)


@pytest.mark.parametrize(
    ("name", "header", "row"),
    [("a.jsonl", "", '{"id": "1", "text": "%s"}\n'), ("a.csv", "text\n", "%s\n")],
)
def test_memory_is_bounded_and_progress_sums_to_the_file_size(tmp_path, name, header, row):
    (tmp_path / name).write_text(header + row % ("x" * 2000) * 5000)
    increments = []
    tracemalloc.start()
    rows = read_documents([tmp_path], report_progress=increments.append)
    document_count = sum(isinstance(row, Document) for row in rows)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert document_count == 5000
    assert len(increments) >= 5
    assert sum(increments) == get_total_bytes([tmp_path]) > 4 * peak_bytes
