"""Reads texts from files."""

import csv
import gzip
import json
from pathlib import Path

from fedanswer.member.disclosure import normalize_text, split_sentences

LABELLED_DIRECTORY = Path(__file__).parent / "data"
TEXT_FIELDS = ("text", "narrative", "transcript", "document")


def read_texts(path: Path) -> list[str]:
    """Read CSV or JSON Lines with one of TEXT_FIELDS, or else one text a line, with \\n escapes."""
    open_file = gzip.open if path.suffix == ".gz" else open
    with open_file(path, "rt", encoding="utf-8-sig", newline="") as file:
        if ".csv" in path.suffixes:
            rows = list(csv.DictReader(file))
        elif ".jsonl" in path.suffixes:
            rows = [json.loads(line) for line in file if line.strip()]
        else:
            return [line.strip().replace("\\n", "\n") for line in file if line.strip()]
    return [next(row[field] for field in TEXT_FIELDS if field in row) for row in rows]


def read_labelled_texts(label: str) -> list[str]:
    """Return the model-labelled texts whose `label` is "restricted" or "ordinary"."""
    paths = sorted(LABELLED_DIRECTORY.glob(f"{label}-*.txt"))
    return [text for path in paths for text in read_texts(path)]


def list_sentences(text: str) -> list[str]:
    text = normalize_text(text)
    return [text[start:end] for start, end in split_sentences(text)]
