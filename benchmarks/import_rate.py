"""Documents that one core analyzes and indexes in a CPU second, starting with empty caches.

python -m benchmarks.import_rate [--complaints complaints-large.csv.gz | --documents FILE.jsonl]
"""

import argparse
import csv
import gzip
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.member.storage.building import SegmentBuilder, split_by_size
from fedanswer.member.storage.warm_up import load_indexing_kernels
from fedanswer.workload.corpus import Consortium

BATCH_BYTES = 4 << 20
MIN_COMPLAINT_LENGTH = 750


def read_complaints(path: Path) -> list[Document]:
    with gzip.open(path, "rt", newline="") as file:
        texts = [max(row, key=len) for row in csv.reader(file)]
    return [
        Document(str(index), text)
        for index, text in enumerate(texts)
        if len(text) >= MIN_COMPLAINT_LENGTH
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--complaints", type=Path, help="Default: generated 100-word notes")
    parser.add_argument("--documents", type=Path, help="A JSON Lines file, in place of either")
    parser.add_argument("--document-count", type=int, default=200_000)
    arguments = parser.parse_args()
    if arguments.complaints:
        documents = read_complaints(arguments.complaints)[: arguments.document_count]
    elif arguments.documents:
        documents = msgspec.json.Decoder(Document).decode_lines(arguments.documents.read_bytes())
    else:
        documents = list(Consortium(1, 120).generate_documents(0, arguments.document_count))
    encoded = list(map(msgspec.msgpack.encode, documents))
    load_indexing_kernels()
    with tempfile.TemporaryDirectory() as directory:
        builder, start_time = SegmentBuilder(Path(directory)), time.process_time()
        for batch in split_by_size(encoded, BATCH_BYTES):
            references = np.arange(3 * len(batch), dtype=np.uint32).reshape(-1, 3)
            builder.build_segment(batch, references, is_compressed=True)
        rate = len(encoded) / (time.process_time() - start_time)
        disk_bytes = sum(path.stat().st_size for path in Path(directory).iterdir())
    print(
        f"{len(encoded)} documents of {sum(map(len, encoded)) // len(encoded)} bytes: "
        f"{rate:.0f} documents/s, {disk_bytes // len(encoded)} bytes each on disk"
    )


if __name__ == "__main__":
    main()
