"""The parts of speech of English words, from the dictionary of `lemminflect`."""

import gzip
import hashlib
from collections import defaultdict
from collections.abc import Iterator
from enum import IntFlag
from functools import cache
from importlib.util import find_spec
from pathlib import Path

import msgspec

from fedanswer.member.cache import map_cached_file


class WordClass(IntFlag):
    NOUN = 1
    PLURAL = 2
    VERB = 4


def read_dictionary() -> Iterator[tuple[str, str, str]]:
    """Yield each lower-case word with one of its parts of speech, and its lemmas in that part."""
    package = Path(str(getattr(find_spec("lemminflect"), "origin", None))).parent
    with gzip.open(package / "resources" / "lemma_lu.csv.gz", "rt", encoding="utf-8") as file:
        for line in file:
            word, part, lemmas = line.rstrip().split(",")
            if word.isascii() and word.isalpha() and word.islower():
                yield word, part, lemmas


def _build_table() -> bytes:
    classes: dict[str, int] = defaultdict(int, people=WordClass.PLURAL.value)
    for word, part, lemmas in read_dictionary():
        if part == "noun":
            classes[word] |= (WordClass.NOUN if word == lemmas else WordClass.PLURAL).value
        elif part == "verb":
            classes[word] |= WordClass.VERB.value
    return msgspec.msgpack.encode(dict(classes))


@cache
def _load_table() -> dict[str, int]:
    digest = hashlib.sha256(Path(__file__).read_bytes()).hexdigest()
    content = map_cached_file(f"word-classes-{digest[:16]}.bin", _build_table)
    return msgspec.msgpack.decode(content, type=dict[str, int])


def get_word_classes(word: str) -> WordClass:
    """Return the classes of the lower-case `word`. An adjective or an unlisted word has none."""
    return WordClass(_load_table().get(word, 0))
