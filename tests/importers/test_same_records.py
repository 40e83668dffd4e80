"""The same records, in every layout and format, give the same masks and the same matches."""

import html
import json
import random

import pytest

from fedanswer.member.disclosure import disclose_document
from tests.importers import writers
from tests.importers.test_formats import create_batch, create_block
from tests.importers.writers import create_mail, write_csv, write_text
from tests.index.support import find_ids, open_collection

NAMES = [
    "Orla Venkmann",
    "Tobias Wrenfield",
    "Casimir Oduya",
    "Perpetua Lindqvist",
    "Ines Barragan",
]
SURNAMES = ["Quillfeather", "Marchbanks", "Okonedo", "Thistlewood", "Vandersloot"]
SENSITIVE_VALUES = {
    "SSN": lambda rng: f"5{rng.randint(10, 99)}-{rng.randint(10, 99)}-{rng.randint(1000, 9999)}",
    "Tax ID": lambda rng: str(rng.randint(411_111_111, 599_999_999)),
    "Passport": lambda rng: f"K{rng.randint(10**6, 10**7 - 1)}",
    "Driver license": lambda rng: f"D{rng.randint(10**6, 10**7 - 1)}",
    "PIN": lambda rng: str(rng.randint(300_000, 999_999)),
    "Password": lambda rng: f"Tulip#{rng.randint(1000, 9999)}x",
    "Mother's maiden name": lambda rng: rng.choice(SURNAMES),
}
SEARCHABLE_KINDS = {"SSN": "tax_id", "Tax ID": "tax_id", "Account": "account", "Phone": "phone"}
INTRODUCTION = "These people received the wires."
CONCLUSION = "The wires were recalled on the same day."


def generate_records(seed):
    rng = random.Random(seed)
    generators = {
        "Account": lambda rng: str(rng.randint(61 * 10**9, 69 * 10**9)),
        "Phone": lambda rng: f"415-555-01{rng.randint(10, 99)}",
        "Branch": lambda rng: rng.choice(["Eastgate", "Millbrook"]),
    } | dict(rng.sample(sorted(SENSITIVE_VALUES.items()), 3))
    labels = rng.sample(list(generators), len(generators))
    return [
        {"Name": name} | {label: generators[label](rng) for label in labels}
        for name in rng.sample(NAMES, rng.randint(1, 4))
    ]


def write_prose(record):
    clauses = [f"the {label} was {value}" for label, value in record.items() if label != "Name"]
    return f"For {record['Name']}, {', and '.join(clauses)}."


LAYOUTS = {
    "prose": lambda records: list(map(write_prose, records)),
    "rows": lambda records: [[list(records[0]), *(list(each.values()) for each in records)]],
    "columns": lambda records: [[[key, *(each[key] for each in records)] for key in records[0]]],
    "forms": lambda records: [list(map(list, each.items())) for each in records],
}
WRITERS = {
    "a.txt": write_text,
    "tabs.txt": lambda blocks: write_text(blocks, "\t"),
    "a.md": lambda blocks: write_text(blocks, "|"),
    "a.jsonl": lambda blocks: json.dumps({"id": "1", "text": write_text(blocks)}),
    "a.json": lambda blocks: json.dumps([{"id": "1", "text": write_text(blocks)}]),
    "a.csv": lambda blocks: write_csv([["id", "text"], [1, write_text(blocks)]]),
    "a.tsv": lambda blocks: write_csv([["id", "text"], [1, write_text(blocks)]], "\t"),
    "a.xlsx": lambda blocks: writers.write_xlsx([["id", "text"], [1, write_text(blocks)]]),
    "a.parquet": lambda blocks: writers.write_parquet({"text": [write_text(blocks)]}),
    "a.xml": lambda blocks: create_batch(create_block(1, html.escape(write_text(blocks)))),
    "a.vtt": lambda blocks: (
        "WEBVTT"
        + "".join(f"\n\n00:00.000 --> 00:09.000\n{write_text([block])}" for block in blocks)
    ),
    "a.html": writers.write_html,
    "a.docx": writers.write_docx,
    "tabs.docx": lambda blocks: writers.write_docx(write_text(blocks, "\t").splitlines()),
    "a.pdf": writers.write_pdf,
    "wrapped.pdf": lambda blocks: writers.write_pdf(blocks, column_width=88),
    "short-pages.pdf": lambda blocks: writers.write_pdf(blocks, page_size=(900, 250)),
    "plain.eml": lambda blocks: bytes(create_mail(write_text(blocks))),
    "html.eml": lambda blocks: bytes(create_mail(write_text(blocks), writers.write_html(blocks))),
    "a.mbox": lambda blocks: (
        b"From a@x.example Mon May  4 10:00:00 2026\n"
        + bytes(create_mail(attachments=map(write_attachment, enumerate(blocks))))
    ),
    "a.zip": lambda blocks: writers.create_zip({"a.docx": writers.write_docx(blocks)}),
}


def write_attachment(item):
    index, block = item
    return (f"{index}.txt", block) if isinstance(block, str) else (f"{index}.csv", write_csv(block))


@pytest.mark.parametrize(
    ("name", "layout"),  # Captions are speech, which has no tables.
    [(name, each) for name in WRITERS for each in (["prose"] if name == "a.vtt" else LAYOUTS)],
)
def test_records_are_masked_and_found(read_file, tmp_path, name, layout):
    with open_collection(tmp_path / "collection") as collection:
        for seed in range(4):
            records = generate_records(seed)
            blocks = [INTRODUCTION, *LAYOUTS[layout](records), CONCLUSION]
            [document], rejections = read_file(name, WRITERS[name](blocks))
            assert rejections == []
            text = check_documents(collection, [document], records)
            assert INTRODUCTION in text
            assert CONCLUSION in text


def write_objects(rows):
    header, *records = rows
    return [{"id": record[0]} | dict(zip(header, record, strict=True)) for record in records]


TABLE_WRITERS = {
    "a.csv": write_csv,
    "a.tsv": lambda rows: write_csv(rows, "\t"),
    "a.xlsx": writers.write_xlsx,
    "columns.csv": lambda rows: write_csv(zip(*rows, strict=True)),
    "columns.xlsx": lambda rows: writers.write_xlsx(zip(*rows, strict=True)),
    "a.parquet": lambda rows: writers.write_parquet(
        {key: values for key, *values in zip(*rows, strict=True)}
    ),
    "a.json": lambda rows: json.dumps(write_objects(rows)),
    "a.jsonl": lambda rows: "\n".join(map(json.dumps, write_objects(rows))),
}


@pytest.mark.parametrize("name", TABLE_WRITERS)
def test_records_in_a_files_own_cells_are_masked_and_found(read_file, tmp_path, name):
    with open_collection(tmp_path / "collection") as collection:
        for records in map(generate_records, range(4)):
            documents, rejections = read_file(name, TABLE_WRITERS[name](*LAYOUTS["rows"](records)))
            assert (len(documents), rejections) == (len(records), [])
            check_documents(collection, documents, records)


def check_documents(collection, documents, records):
    """Assert that exactly the sensitive values are masked, and return the disclosed text."""
    collection.add_documents(documents)
    text = "\n".join(disclose_document(document).text for document in documents)
    for record in records:
        for label, value in record.items():
            assert (value in text) == (label not in SENSITIVE_VALUES), (label, text)
            if kind := SEARCHABLE_KINDS.get(label):
                ids = find_ids(collection, subjects=[f"name:{record['Name']} & {kind}:{value}"])
                assert any(document.id in ids for document in documents), (label, text)
    return text
