"""The national consortium: very unequal members, whose traffic is mostly automated lookups."""

from bisect import bisect
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from heapq import merge
from itertools import accumulate
from operator import attrgetter
from pathlib import Path
from random import Random

from fedanswer.workload.corpus import SIZE_RATIO, Consortium
from fedanswer.workload.questions import (
    Arrival,
    Question,
    QuestionKind,
    create_mix,
    create_question,
    generate_questions,
)

LARGE_SILO_COUNT = 120
MIN_LARGE_DOCUMENT_COUNT = 2_000_000
MIN_DOCUMENT_COUNT = 500  # Room for a silo's planted documents, at any `size_divisor`.
WIDE_HOLDER_SHARE = 0.3
INVESTIGATORS_PER_MEMBER = 30_000 / 2700

LOOKUP_SHARE = 0.6
NARRATIVE_PERCENT = 5  # Of the investigators' questions, and so 2% of all queries.
HEAVY_MEMBER_COUNT = 10  # They send half of the lookups.
LOOKUP_MIX: Mapping[QuestionKind, float] = {
    "account_lookup": 8,
    "absent_account_lookup": 72,
    "name_lookup": 2,
    "absent_name_lookup": 18,
}
LOOKUP_CALLER = "payee-check"

BURST_FACTOR = 1.5
FIRST_BURST_AT_S, BURST_DURATION_S, BURST_PERIOD_S = 10, 5, 20
WIDE_ACCOUNT_DURATION_S = 10


def compute_relative_size(silo_index: int) -> float:
    """Return a silo's size over that of the smallest of the LARGE_SILO_COUNT largest."""
    if silo_index < LARGE_SILO_COUNT:
        return float(SIZE_RATIO ** (1 - silo_index / (LARGE_SILO_COUNT - 1)))
    return (LARGE_SILO_COUNT / (silo_index + 1)) ** 2


def compute_nominal_sizes(silo_count: int) -> list[int]:
    """Return the documents that each of the `silo_count` largest members declares."""
    return [round(MIN_LARGE_DOCUMENT_COUNT * compute_relative_size(i)) for i in range(silo_count)]


def create_national_consortium(
    seed: int, silo_count: int, text_file: Path | None, size_divisor: float
) -> Consortium:
    """Return the `silo_count` largest members, with 1 / `size_divisor` of their documents."""
    sizes = compute_nominal_sizes(silo_count)
    counts = tuple(max(round(size / size_divisor), MIN_DOCUMENT_COUNT) for size in sizes)
    return Consortium(seed, silo_count, text_file, counts, WIDE_HOLDER_SHARE)


def is_in_burst(offset_s: float) -> bool:
    """Return whether the rate is BURST_FACTOR times as high, `offset_s` after the load's start."""
    return (offset_s - FIRST_BURST_AT_S) % BURST_PERIOD_S < BURST_DURATION_S


def _normalize_weights(weights: Sequence[float]) -> list[float]:
    total = sum(weights)
    return [weight / total for weight in weights]


@dataclass(frozen=True)
class NationalTraffic:
    """The queries of all members together, at `queries_per_s` between bursts.

    Each member also asks once for the widely held account, within WIDE_ACCOUNT_DURATION_S from
    each of `wide_account_offsets_s`. Investigators' names hold `stream_seed`, so every run is their
    first of the day. Processes may divide the members in any way.
    """

    consortium: Consortium
    queries_per_s: float
    stream_seed: int = 0
    investigator_count: int | None = None  # By default, INVESTIGATORS_PER_MEMBER.
    has_bursts: bool = True
    wide_account_offsets_s: Sequence[float] = ()

    @cached_property
    def investigator_counts(self) -> list[int]:
        """Each member has one, and a share of the others that is proportional to 1 / rank."""
        silo_count = self.consortium.silo_count
        total = self.investigator_count or INVESTIGATORS_PER_MEMBER * silo_count
        shares = _normalize_weights([1 / rank for rank in range(1, silo_count + 1)])
        sums = [round(share * max(total - silo_count, 0)) for share in accumulate([0.0, *shares])]
        return [1 + sums[index + 1] - sums[index] for index in range(silo_count)]

    @cached_property
    def rates(self) -> list[tuple[float, float]]:
        """Each member's questions and lookups a second."""
        counts = self.investigator_counts
        heavy, others = counts[:HEAVY_MEMBER_COUNT], counts[HEAVY_MEMBER_COUNT:]
        lookup_weights = [1 / len(heavy)] * len(heavy) + _normalize_weights(others)
        shares = zip(_normalize_weights(counts), _normalize_weights(lookup_weights), strict=True)
        lookup_rate = LOOKUP_SHARE * self.queries_per_s
        return [
            (question_share * (self.queries_per_s - lookup_rate), lookup_share * lookup_rate)
            for question_share, lookup_share in shares
        ]

    def partition_members(self, silo_indexes: Collection[int], count: int) -> list[list[int]]:
        """Return `count` groups of `silo_indexes`, whose rates are about equal."""
        groups: list[list[int]] = [[] for _ in range(count)]
        group_rates = [0.0] * count
        for index in sorted(silo_indexes, key=lambda index: -sum(self.rates[index])):
            lightest = group_rates.index(min(group_rates))
            groups[lightest].append(index)
            group_rates[lightest] += sum(self.rates[index])
        return groups

    def generate_arrivals(self, silo_indexes: Sequence[int]) -> Iterator[Arrival]:
        """Yield those members' queries forever. `client_index` indexes `silo_indexes`."""
        random = Random(f"{self.stream_seed}/national/{min(silo_indexes)}")
        question = create_question(self.consortium, "wide_account", 0)
        wide_arrivals = [
            Arrival(
                offset_s + random.uniform(0, WIDE_ACCOUNT_DURATION_S),
                client_index,
                self._sample_investigator(random, silo_index),
                question,
            )
            for offset_s in self.wide_account_offsets_s
            for client_index, silo_index in enumerate(silo_indexes)
        ]
        get_offset = attrgetter("offset_s")
        arrivals = self._generate_poisson_arrivals(random, silo_indexes)
        return merge(sorted(wide_arrivals, key=get_offset), arrivals, key=get_offset)

    def create_question_stream(self, random: Random, is_lookup: bool) -> Iterator[Question]:
        """Return endless lookups, or else investigators' questions."""
        mix = LOOKUP_MIX if is_lookup else create_mix(self.consortium, NARRATIVE_PERCENT)
        return generate_questions(self.consortium, random.getrandbits(32), mix=mix)

    def _generate_poisson_arrivals(
        self, random: Random, silo_indexes: Sequence[int]
    ) -> Iterator[Arrival]:
        """Draw at the bursts' rate, and discard the excess between them."""
        streams = [self.create_question_stream(random, is_lookup) for is_lookup in (False, True)]
        rate_sums = list(accumulate(rate for index in silo_indexes for rate in self.rates[index]))
        offset_s = 0.0
        while True:
            offset_s += random.expovariate(BURST_FACTOR * rate_sums[-1])
            if (self.has_bursts and is_in_burst(offset_s)) or random.random() < 1 / BURST_FACTOR:
                index, is_lookup = divmod(bisect(rate_sums, random.random() * rate_sums[-1]), 2)
                caller = self._sample_investigator(random, silo_indexes[index])
                caller = LOOKUP_CALLER if is_lookup else caller
                yield Arrival(offset_s, index, caller, next(streams[is_lookup]))

    def _sample_investigator(self, random: Random, silo_index: int) -> str:
        """The busiest quarter of a member's investigators ask half of its questions."""
        number = int(self.investigator_counts[silo_index] * random.random() ** 2)
        return f"investigator-{self.stream_seed % 10_000}-{number}"
