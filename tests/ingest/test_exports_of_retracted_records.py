"""A retracted record stays blocked in every container, order, name and encoding."""

import gzip
import json

import pytest

from fedanswer.member.importers import ImportOptions, parse_column_map
from fedanswer.member.importers.files import list_files, read_files
from tests.importers import writers
from tests.index.support import find_ids

RETRACTED, OTHER = (
    "Jos\xe9, a mule, got 900 \u20ac in account 71100050.",
    "The caller ordered checks.",
)


def list_exports(texts):
    """Yield each export's name, content and options."""
    rows, records = [["Notes"], *([text] for text in texts)], [{"notes": text} for text in texts]
    table, without_ids = writers.write_csv(rows), {"column_map": parse_column_map(["id="])}
    for encoding in ("utf-8", "utf-8-sig", "utf-16"):
        yield f"{encoding}.csv", table.encode(encoding), {}
    yield "windows.csv", table.encode("cp1252"), {"encoding": "cp1252"}
    yield "a.tsv", writers.write_csv(rows, "\t").encode(), {}
    yield "a.csv.gz", gzip.compress(table.encode()), {}
    yield "a.zip", writers.create_zip({"2026/b.csv": table}), {}
    yield "a.xlsx", writers.write_xlsx(rows), {}
    yield "a.parquet", writers.write_parquet({"Notes": texts}), {}
    yield "a.json", json.dumps(records).encode(), without_ids
    yield "a.jsonl", "\n".join(map(json.dumps, records)).encode(), without_ids
    yield "a.txt", RETRACTED.encode(), {}
    yield "b.md", RETRACTED.encode("utf-16"), {}
    yield "a.vtt", f"WEBVTT\n\n00:00.000 --> 00:04.000\n{RETRACTED}\n".encode(), {}
    yield "a.html", f"<p>{RETRACTED}".encode(), {}
    yield "a.docx", writers.write_docx([RETRACTED]), {}
    yield "a.pdf", writers.draw_pdf([(72, 700, RETRACTED)]), {}
    message = f"Content-Type: text/plain; charset=utf-8\n\n{RETRACTED}\n"
    yield "a.eml", message.encode(), {}
    yield "a.mbox", f"From ann Mon Mar  2 10:30:00 2026\n{message}".encode(), {}


@pytest.fixture(scope="module")
def exports(tmp_path_factory):
    results = {}
    for index, texts in enumerate(([RETRACTED, OTHER], [OTHER, RETRACTED])):
        directory = tmp_path_factory.mktemp("exports")
        for name, content, options in list_exports(texts):
            (path := directory / name).write_bytes(content)
            results[index, name] = list(read_files(list_files([path]), ImportOptions(**options)))
    return results


def test_record_of_any_export_is_blocked_in_every_other(exports, machine):
    for (index, name), first in exports.items():
        if index == 0:
            machine.stores.payloads.clear()
            machine.replace_disk()
            machine.import_documents(name, first)
            machine.retract_documents(find_ids(machine.collection, "mule"))
            for key, later in exports.items():
                assert machine.import_documents(name, later).retracted_count == 1, (name, key)
            ids = find_ids(machine.collection, "mule"), find_ids(machine.collection, "checks")
            assert list(map(len, ids)) == [0, 1]
