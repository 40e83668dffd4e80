"""A seeded consortium: each silo's documents, and which silos hold each planted fraud ring.

Rings depend only on (`seed`, `silo_count`), and parties also on `document_counts`, so a load
generator knows every expected answer without the corpora. Every chunk is generated independently.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from datetime import date, timedelta
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from random import Random
from typing import TYPE_CHECKING, Any, Self

import msgspec
import numpy as np
from rapidfuzz import process
from rapidfuzz.distance import OSA

from fedanswer.workload.background import generate_texts
from fedanswer.workload.errors import WorkloadUsageError
from fedanswer.workload.parties import NAME_COUNT, Party, PartyTable
from fedanswer.workload.real_text import extend_texts, list_planting_indexes
from fedanswer.workload.subjects import (
    NAME_LABELS,
    create_identifier,
    create_pattern,
    normalize_name,
)
from fedanswer.workload.vocabulary import format_pseudoword

if TYPE_CHECKING:
    from fedanswer.common.protocol.document import Document

Row = dict[str, Any]  # A document as `import_documents` takes it.

CHUNK_DOCUMENT_COUNT = 5000
MAX_SILO_COUNT = 3000
MAX_RING_SIZE = 100
RINGS_PER_SILO = 32
SIZE_RATIO = 10
RETRACTABLE_ACCOUNT_COUNT = 8
RETRACTABLE_HOLDER_COUNT = 120  # Consecutive silos, which have the same retractable accounts.

_TYPES = ["case_note", "call_transcript", "sar"]
_TYPE_SHARES = [0.6, 0.3, 0.1]
_DATES = [f"{date(2024, 1, 1) + timedelta(days=day)}T09:00:00Z" for day in range(1000)]
_IDENTIFIER_STATEMENTS = (
    "The review linked {} {} to several rapid transfers.",
    "A victim reported {} {} after losing her savings.",
    "Our analyst flagged {} {} as part of a mule network.",
)


@dataclass(frozen=True)
class Consortium:
    """Generated members. Even-numbered rings share an identifier, odd-numbered ones a pattern.

    With the real narratives of `text_file`, documents are long and silos differ tenfold in size.
    With `document_counts`, the size of each silo, every document also has a counterparty.
    `wide_holder_share` of the silos hold `wide_account`.
    """

    seed: int
    silo_count: int
    text_file: Path | None = None
    document_counts: tuple[int, ...] = ()
    wide_holder_share: float = 0

    def __post_init__(self) -> None:
        if self.seed < 0 or not 1 <= self.silo_count <= MAX_SILO_COUNT:
            raise WorkloadUsageError(
                "invalid_argument",
                f"expected seed >= 0 and 1 <= silo_count <= {MAX_SILO_COUNT}, "
                f"got seed={self.seed} and silo_count={self.silo_count}",
            )
        if max(self.document_counts, default=0) >= (limit := NAME_COUNT // self.silo_count):
            message = f"expected document_counts below {limit}, got {max(self.document_counts)}"
            raise WorkloadUsageError("invalid_argument", message)

    @cached_property
    def silo_names(self) -> list[str]:
        """The name of each silo, by index."""
        return [f"bank-{index:03d}" for index in range(self.silo_count)]

    @cached_property
    def rings(self) -> list[frozenset[str]]:
        """The members of each ring. Half have 1 to 3 members, and 4% have 70 or more."""
        random = Random(f"{self.seed}/rings")
        sizes = (
            min(round(MAX_RING_SIZE ** (random.random() ** 2)), self.silo_count)
            for _ in range(RINGS_PER_SILO * self.silo_count)
        )
        return [frozenset(random.sample(self.silo_names, size)) for size in sizes]

    @cached_property
    def ring_indexes_by_silo(self) -> dict[str, list[int]]:
        """The rings that each silo is a member of."""
        indexes: dict[str, list[int]] = {name: [] for name in self.silo_names}
        for index, members in enumerate(self.rings):
            for name in members:
                indexes[name].append(index)
        return indexes

    @cached_property
    def ring_indexes_by_label(self) -> dict[str, list[int]]:
        """The rings that share each kind of identifier."""
        indexes: dict[str, list[int]] = {}
        for index in range(0, len(self.rings), 2):
            indexes.setdefault(create_identifier(self.seed, index).label, []).append(index)
        return indexes

    @property
    def is_national(self) -> bool:
        """Whether `national.create_national_consortium` made it."""
        return bool(self.wide_holder_share)

    @property
    def wide_account(self) -> str:
        """The account number that `wide_holders` hold."""
        return f"83{self.seed % 10**5:05d}00000"

    @cached_property
    def wide_holders(self) -> frozenset[str]:
        """The silos that hold `wide_account`."""
        count = round(self.wide_holder_share * self.silo_count)
        return frozenset(Random(f"{self.seed}/wide").sample(self.silo_names, count))

    @cached_property
    def parties(self) -> PartyTable:
        """The counterparties. Needs `document_counts`."""
        return PartyTable(self.seed, self.document_counts)

    def add_parties(self, mean_count: int, size_ratio: float = SIZE_RATIO) -> Self:
        """Return a copy with `document_counts` of that mean, if documents are long."""
        counts = tuple(
            self.count_documents(index, mean_count, size_ratio) for index in range(self.silo_count)
        )
        return replace(self, document_counts=counts) if self.text_file and mean_count else self

    def sample_party(self, random: Random, interval: int = 1) -> tuple[Party, frozenset[str]]:
        """Return a party whose position is a multiple of `interval`, and its holders."""
        counts = self.document_counts
        (silo_index,) = random.choices(range(self.silo_count), cum_weights=self._cumulative_counts)
        position = random.randrange(0, counts[silo_index], interval)
        holders = frozenset(
            self.silo_names[index]
            for index in self.parties.list_silo_indexes(silo_index, position)
            if position < counts[index] and position not in self._fixed_positions[index]
        )
        return self.parties.create_party(silo_index, position), holders

    def sample_absent_party(self, random: Random) -> Party:
        """Return a party whose name and account no silo holds."""
        position = random.randrange(max(self.document_counts), NAME_COUNT // self.silo_count)
        return self.parties.create_party(0, position)

    def find_namesake_silos(self, name: str) -> frozenset[str]:
        """Return the members of the rings whose name is at most one edit from `name`."""
        names, query = self._ring_names, normalize_name(name)
        found = process.extract(query, names, scorer=OSA.distance, score_cutoff=1, limit=None)
        return frozenset[str]().union(*(self.rings[index] for *_, index in found))

    def count_documents(
        self, silo_index: int, mean_count: int, size_ratio: float = SIZE_RATIO
    ) -> int:
        """Return the size of one silo: of `document_counts`, or else given the mean size of all."""
        if self.document_counts:
            return self.document_counts[silo_index]
        weights = np.geomspace(1, size_ratio if self.text_file else 1, self.silo_count)
        return round(mean_count * float(weights[silo_index] / weights.mean()))

    def get_silo_index(self, silo_name: str) -> int:
        """Return the index of `silo_name`, or raise WorkloadUsageError."""
        if silo_name not in self.silo_names:
            expected = f"{self.silo_names[0]} to {self.silo_names[-1]}"
            raise WorkloadUsageError(
                "unknown_silo", f"expected a silo from {expected}, got {silo_name!r}"
            )
        return self.silo_names.index(silo_name)

    def get_canary(self, silo_index: int) -> str:
        """Return a word that only one document of `silo_index` holds, and no question."""
        return "canary" + format_pseudoword(Random(f"{self.seed}/{silo_index}").getrandbits(48))

    def get_canary_account(self, silo_index: int) -> str:
        """Return the account number whose only excerpt holds the canary of `silo_index`."""
        return f"81{self.seed % 10**5:05d}{silo_index:05d}"

    def get_retractable_account(self, serial: int, silo_index: int = 0) -> str:
        """Return the account number that retractable document `serial` of `silo_index` holds."""
        group = silo_index // RETRACTABLE_HOLDER_COUNT
        return f"82{self.seed % 10**5:05d}{group:04d}{serial % RETRACTABLE_ACCOUNT_COUNT}"

    def create_retractable_row(self, serial: int, silo_index: int = 0) -> Row:
        """Return a document that no ring depends on.

        Every corpus holds the serials below RETRACTABLE_ACCOUNT_COUNT; a load run imports more.
        """
        text = f"Account {self.get_retractable_account(serial, silo_index)} was flagged by mistake."
        if serial >= RETRACTABLE_ACCOUNT_COUNT and self.silo_names[silo_index] in self.wide_holders:
            text += f" It had paid account {self.wide_account}."
        return {"id": f"RETRACTABLE-{serial}", "text": text, "created_at": _DATES[-1]}

    def generate_rows(self, silo_index: int, document_count: int, chunk_index: int) -> list[Row]:
        """Return one of the `count_chunks(document_count)` chunks of a silo's corpus.

        Planted documents (about 400 at most) are spread evenly over the corpus. If they outnumber
        `document_count`, the corpus consists of all of them.
        """
        planted = self._locate_planted_items(silo_index, document_count)
        document_count = max(document_count, len(planted))
        start = chunk_index * CHUNK_DOCUMENT_COUNT
        positions = range(start, min(start + CHUNK_DOCUMENT_COUNT, document_count))

        generator = np.random.default_rng([self.seed, silo_index, chunk_index])
        texts = generate_texts(generator, len(positions))
        if self.document_counts:
            for position in range(start, min(positions.stop, self.document_counts[silo_index])):
                party = self.parties.create_party(silo_index, position)
                texts[position - start] += " " + party.format_statement()
        if self.text_file:
            texts = extend_texts(generator, texts, self.text_file)
        types = generator.choice(len(_TYPES), len(positions), p=_TYPE_SHARES).tolist()
        days = generator.integers(0, len(_DATES), len(positions)).tolist()
        rows = []
        for position, text, type_index, day in zip(positions, texts, types, days, strict=True):
            row = {"id": f"DOC-{position}", "text": text}
            row |= {"type": _TYPES[type_index], "created_at": _DATES[day]}
            item = planted.get(position, row)
            rows.append(self._plant_ring(item, silo_index, row) if isinstance(item, int) else item)
        return rows

    def generate_chunk(
        self, silo_index: int, document_count: int, chunk_index: int
    ) -> "list[Document]":
        """Return `generate_rows` in the silo's own type, for callers that bypass the SDK."""
        return _convert_rows(self.generate_rows(silo_index, document_count, chunk_index))

    def create_retractable_document(self, serial: int) -> "Document":
        """Return `create_retractable_row` in the silo's own type."""
        return _convert_rows([self.create_retractable_row(serial)])[0]

    def generate_documents(self, silo_index: int, document_count: int) -> "Iterator[Document]":
        """Yield the corpus of `silo_index`, holding one chunk in memory."""
        for chunk_index in range(count_chunks(document_count)):
            yield from self.generate_chunk(silo_index, document_count, chunk_index)

    def write_corpus(self, output_directory: Path, document_count: int) -> None:
        """Write `SILO.jsonl` for every silo, as `fedanswer cluster up --corpus` expects."""
        for index, name in enumerate(self.silo_names):
            documents = self.generate_documents(index, self.count_documents(index, document_count))
            write_documents(output_directory / f"{name}.jsonl", documents)

    @cached_property
    def _ring_names(self) -> dict[int, str]:
        return {
            index: normalize_name(create_identifier(self.seed, index).spellings[0])
            for label in NAME_LABELS
            for index in self.ring_indexes_by_label.get(label, ())
        }

    @cached_property
    def _cumulative_counts(self) -> list[int]:
        return list(accumulate(self.document_counts))

    @cached_property
    def _fixed_positions(self) -> list[set[int]]:
        """The positions of each silo's canary and retractable documents, which have no party."""
        silos = map(self._locate_planted_items, range(self.silo_count), self.document_counts)
        return [{key for key, item in items.items() if isinstance(item, dict)} for items in silos]

    def _locate_planted_items(self, silo_index: int, document_count: int) -> dict[int, int | Row]:
        """Return the ring index or the fixed document at each position that has one."""
        ring_indexes = self.ring_indexes_by_silo[self.silo_names[silo_index]]
        items: list[int | Row] = [*ring_indexes, *self._create_fixed_documents(silo_index)]
        document_count = max(document_count, len(items))
        return {index * document_count // len(items): item for index, item in enumerate(items)}

    def _create_fixed_documents(self, silo_index: int) -> list[Row]:
        account, canary = self.get_canary_account(silo_index), self.get_canary(silo_index)
        text = f"The holder of account {account} gave the nickname {canary} to a caller."
        rows = [{"id": "CANARY", "text": text, "created_at": _DATES[-1]}]
        rows += (
            self.create_retractable_row(serial, silo_index)
            for serial in range(RETRACTABLE_ACCOUNT_COUNT)
        )
        if (name := self.silo_names[silo_index]) in self.wide_holders:
            text = f"A customer of {name} sent her savings to account {self.wide_account}."
            rows.append({"id": "WIDE", "text": text, "created_at": _DATES[-1]})
        return rows

    def _plant_ring(self, ring_index: int, silo_index: int, background: Row) -> Row:
        random = Random(f"{self.seed}/statement/{ring_index}/{silo_index}")
        if ring_index % 2:
            statement = create_pattern(self.seed, ring_index).format_statement(random)
        else:
            label, spellings = create_identifier(self.seed, ring_index)
            template = random.choice(_IDENTIFIER_STATEMENTS)
            statement = template.format(label, random.choice(spellings))
        sentences = background["text"].split(". ")
        sentences.insert(
            random.choice(list_planting_indexes(sentences)), statement.removesuffix(".")
        )
        return background | {"id": f"RING-{ring_index}", "text": ". ".join(sentences)}


def _convert_rows(rows: list[Row]) -> "list[Document]":
    from fedanswer.common.protocol.document import Document  # A load needs only the SDK.

    return msgspec.convert(rows, list[Document])


def count_chunks(document_count: int) -> int:
    """Return the number of chunks in a corpus of `document_count` documents."""
    return max(1, -(-document_count // CHUNK_DOCUMENT_COUNT))


def write_documents(path: Path, documents: "Iterable[Document]") -> None:
    """Write `documents` to `path` as JSON Lines, creating its directory."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        file.writelines(msgspec.json.encode(document) + b"\n" for document in documents)
