"""Digests of disclosed text and of terms, which a change for speed must leave as they are.

python -m benchmarks.analysis_digests [FILE ...]

Run it at two commits, or on two interpreters. A document is the longest field of a CSV row, the
"document" of a JSON line, a generated note, or one or three of the topic model's examples.
"""

import argparse
import csv
import gzip
import hashlib
import json
import random
from pathlib import Path

import msgspec

from fedanswer.common.protocol.document import Document
from fedanswer.member.disclosure import disclose_document
from fedanswer.member.disclosure.fitting import read_examples
from fedanswer.member.index.analysis import analyze_documents
from fedanswer.workload.corpus import Consortium

BATCH_SIZE = 500


def read_texts(path: Path) -> list[str]:
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt", newline="") as file:
        if path.suffix == ".jsonl":
            return [str(json.loads(line).get("document", "")) for line in file]
        return [max(row, key=len) for row in csv.reader(file)]


def compute_digests(texts: list[str]) -> tuple[str, str]:
    """Return the digest of what `texts` disclose one by one, and that of their batch analysis."""
    disclosure_hash, analysis_hash = hashlib.sha256(), hashlib.sha256()
    documents = [Document(str(index), text) for index, text in enumerate(texts)]
    for result in map(disclose_document, documents):
        disclosure_hash.update(
            json.dumps([result.text, result.masked_values, result.redactions]).encode()
        )
    for start in range(0, len(documents), BATCH_SIZE):
        batch = analyze_documents(documents[start : start + BATCH_SIZE])
        analysis_hash.update(msgspec.msgpack.encode(batch, enc_hook=lambda array: array.tobytes()))
    return disclosure_hash.hexdigest()[:16], analysis_hash.hexdigest()[:16]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path)
    parser.add_argument("--document-count", type=int, default=10_000, help="Of each corpus")
    arguments = parser.parse_args()
    examples = [text for texts in read_examples().values() for text in texts]
    generator = random.Random(0)
    notes = Consortium(1, 120).generate_documents(0, arguments.document_count)
    corpora = {
        "generated": [note.text for note in notes],
        "examples": examples + [" ".join(generator.sample(examples, 3)) for _ in examples],
    } | {path.name: read_texts(path) for path in arguments.files}
    for name, texts in corpora.items():
        del texts[arguments.document_count :]
        print(name, len(texts), *compute_digests(texts), flush=True)


if __name__ == "__main__":
    main()
