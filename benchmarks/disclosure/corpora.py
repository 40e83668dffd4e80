"""Reads texts from files."""

import csv
import gzip
import json
from pathlib import Path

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
