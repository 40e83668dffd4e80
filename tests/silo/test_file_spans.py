"""Each batch of an import names the files of its own documents."""

import math
import os

from fedanswer.importers.files import list_files, read_files
from fedanswer.member.silo.admin import batching
from fedanswer.member.silo.admin.file_spans import FileSpan, SpanCounter


def test_spans_follow_the_files_across_batches(tmp_path, monkeypatch):
    monkeypatch.setattr(batching, "MAX_BATCH_DOCUMENTS", 3)
    for time_s, row_count in enumerate([1, 0, 5, 1]):
        rows = "".join(f"C{time_s}-{n},A wire came.\n" for n in range(row_count))
        (path := tmp_path / f"{time_s}.csv").write_text(f"id,text\n{rows}")
        os.utime(path, (time_s, time_s))
    counter = SpanCounter()

    def read_documents():
        for row in read_files(counter.track_files(list_files([tmp_path]))):
            if hasattr(row, "text"):
                counter.count_document()
                yield row

    def create_span(time_s, count):
        return FileSpan(str(tmp_path / f"{time_s}.csv"), time_s, count)

    assert [counter.pop_spans() for _ in batching.create_batches(read_documents())] == [
        [create_span(0, 1), create_span(2, 2)],
        [create_span(2, 3)],
        [create_span(3, 1)],
    ]


def test_pipe_is_newer_than_every_import(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    list((counter := SpanCounter()).track_files([(path, path)]))
    counter.count_document()
    assert counter.pop_spans() == [FileSpan(str(path), math.inf, 1)]
