"""The stored rows that share a hash. Their IDs are that of the first, and then `-2`, `-3`, ..."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from fedanswer.common.protocol.document import Document
from fedanswer.member.index import row_text
from fedanswer.member.index.building import compute_digests
from fedanswer.member.index.content_keys import ROW_ID

MIN_GAP_LENGTH = 64  # A group ends where as many numbers are free, and as many as precede them.
_READ_COUNT = 10_000


class RowStates(NamedTuple):
    """What the store has under some IDs, and the digests that a recovery expects."""

    stored: dict[str, Document]
    expected: dict[str, int]
    retracted_ids: set[str]

    def is_taken(self, name: str) -> bool:
        return name in self.stored or name in self.expected or name in self.retracted_ids

    def is_missing(self, name: str) -> bool:
        if name not in self.expected or name in self.retracted_ids:
            return False
        return name not in self.stored or self.expected[name] != compute_digest(
            self.stored[name], name
        )


def compute_digest(row: Document, name: str) -> int:
    """Return the digest of `row` under the ID `name`."""
    return int(compute_digests([msgspec.msgpack.encode(replace(row, id=name))])[0])


def find_matching_ids(row: Document, candidates: dict[str, tuple[bytes, int]]) -> Iterator[str]:
    """Yield the `candidates`, each an encoded ID and a digest, for which `compute_digest` holds."""
    encoded = msgspec.msgpack.encode(replace(row, id="", id_column=""))
    head, _, tail = encoded.partition(msgspec.msgpack.encode(""))  # The ID is the first field.
    for name, (encoded_id, digest) in candidates.items():
        if xxh3_64_intdigest(head + encoded_id + tail) == digest:
            yield name


def format_row_id(base_id: str, number: int) -> str:
    return base_id if number == 1 else f"{base_id}-{number}"


def get_row_number(row_id: str) -> int:
    match = ROW_ID.fullmatch(row_id)
    return int(match[2]) if match and match[2] else 1


def _compute_keys(row: Document) -> tuple[int | str | None, ...]:
    further = row_text.get_further_text(row)
    narrative_key = hash(further.partition(row_text.PARAGRAPH_SEPARATOR)[:1]) if further else None
    related_key = next(row_text.find_identifiers(further), narrative_key)
    return hash(row_text.normalize_words(row.text)), related_key


class RowGroup:
    """An index of a group's numbered rows, which one import reads once. It may become stale."""

    def __init__(self, base_id: str, read_states: Callable[[list[str]], RowStates]) -> None:
        self.stored_ids: list[str] = []
        self.expected: dict[str, int] = {}
        self.missing_ids: list[str] = []
        self.recovered_number = 0  # Of the row that a recovery has found last.
        self._ids: dict[int | str | None, list[str]] = defaultdict(list)
        start, last_number = 1, 0
        while start <= last_number + max(last_number, MIN_GAP_LENGTH):
            stop = min(start + _READ_COUNT, last_number + max(last_number, MIN_GAP_LENGTH) + 1)
            ids = [format_row_id(base_id, number) for number in range(start, stop)]
            states = read_states(ids)
            for number, name in enumerate(ids, start):
                last_number = number if states.is_taken(name) else last_number
                self.missing_ids += [name] * states.is_missing(name)
                if stored := states.stored.get(name):
                    self.stored_ids.append(name)
                    for key in {*_compute_keys(stored)} - {None}:
                        self._ids[key].append(name)
            self.expected |= states.expected
            start = stop

    def find_ids(self, row: Document) -> tuple[list[str], list[str]]:
        """Return the IDs of the rows with the words of `row`, and its identifier or narrative."""
        words_key, identifier = _compute_keys(row)
        return self._ids.get(words_key, []), self._ids.get(identifier, [])
