"""Chooses the fragments of `common/protocol/excerpt_code.py`, and compares the code with zstd.

Usage: python -m journal.experiments.excerpt_fragments COMPLAINTS.csv
"""

import csv
import re
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

import zstandard

from fedanswer.common.protocol.excerpt_code import FRAGMENT_BYTES, FRAGMENTS

SAMPLE_COUNT, SAMPLE_BYTES, ROUND_COUNT = 3000, 240, 25


def split_text(text: str, fragments: set[str]) -> list[str]:
    pattern = "|".join(map(re.escape, sorted(fragments, key=len, reverse=True)))
    return re.findall(f"{pattern}|." if fragments else ".", text, re.DOTALL)


def choose_fragments(text: str) -> set[str]:
    """Keep the pieces and pairs of pieces that save the most bytes, and repeat, as FSST does."""
    best, min_size = set[str](), len(text)
    fragments: set[str] = set()
    for round_index in range(ROUND_COUNT):
        pieces = split_text(text, fragments)
        if len(fragments) == len(FRAGMENT_BYTES) - 1 and len(pieces) < min_size:
            best, min_size = fragments, len(pieces)
        gains = Counter(
            {p: n * (len(p) > 1) * min(len(p) - 1, 2) for p, n in Counter(pieces).items()}
        )
        pairs = Counter(left + right for left, right in pairwise(pieces))
        candidates = [p for p, _ in pairs.most_common(200) if re.fullmatch("[a-z .,]{2,8}", p)]
        kept = [p for p, gain in gains.most_common(len(FRAGMENT_BYTES) - 1 - 4) if gain]
        added = [p for p in candidates if p not in kept][: 6 if round_index < 13 else 4]
        fragments = set([*kept, *added][: len(FRAGMENT_BYTES) - 1])
    return best


def main() -> None:
    with Path(sys.argv[1]).open(newline="") as file:
        texts = [max(row, key=len) for row in csv.reader(file)]
    texts = [re.sub(r"X{2,}\W*", "", text)[:SAMPLE_BYTES] for text in texts if len(text) > 400]
    training, held_out = texts[:SAMPLE_COUNT], texts[SAMPLE_COUNT : 2 * SAMPLE_COUNT]
    fragments, size = choose_fragments("\n".join(training)), sum(map(len, held_out))
    print("|".join(sorted(fragments)))
    for name, table in (("new fragments", fragments), ("the protocol's", set(FRAGMENTS))):
        print(f"{name}: {size / len(split_text(''.join(held_out), table)):.2f}")
    for dictionary_size in (0, 4096, 65536):
        samples = [text.encode() for text in training]
        dictionary = (
            zstandard.train_dictionary(dictionary_size, samples) if dictionary_size else None
        )
        compressor = zstandard.ZstdCompressor(3, dictionary, write_dict_id=False)
        ratio = size / sum(len(compressor.compress(text.encode())) for text in held_out)
        print(f"zstd with a dictionary of {dictionary_size} bytes: {ratio:.2f}")


if __name__ == "__main__":
    main()
