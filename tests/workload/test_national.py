"""The national load has the sizes, mix and faults that docs/testing.md states."""

from collections import Counter
from itertools import takewhile

import pytest

from benchmarks.main_job.national_faults import plan_faults
from fedanswer.workload.national import (
    LOOKUP_CALLER,
    NationalTraffic,
    compute_nominal_sizes,
    create_national_consortium,
    is_in_burst,
)

CONSORTIUM = create_national_consortium(3, 150, None, 4000)


def list_arrivals(traffic, duration_s, process_count=3):
    """Return each arrival with its member's index."""
    return [
        (group[arrival.client_index], arrival)
        for group in traffic.partition_members(range(CONSORTIUM.silo_count), process_count)
        for arrival in takewhile(
            lambda arrival: arrival.offset_s < duration_s, traffic.generate_arrivals(group)
        )
    ]


def test_sizes_and_investigators_of_2700_members():
    sizes = compute_nominal_sizes(2700)
    assert (sizes[0], sizes[119], sizes[239], sizes[-1]) == (20_000_000, 2_000_000, 500_000, 3951)
    counts = NationalTraffic(create_national_consortium(0, 2700, None, 100), 1).investigator_counts
    assert (sum(counts), min(counts)) == (30_000, 2)


def test_mix_and_bursts():
    arrivals = list_arrivals(NationalTraffic(CONSORTIUM, 400), 20)
    burst_count = sum(is_in_burst(arrival.offset_s) for _, arrival in arrivals)
    assert burst_count == pytest.approx(5 * 600, rel=0.05)
    assert len(arrivals) - burst_count == pytest.approx(15 * 400, rel=0.05)
    lookups = [(member, arrival) for member, arrival in arrivals if arrival.question.query]
    assert len(lookups) / len(arrivals) == pytest.approx(0.6, abs=0.02)
    assert {arrival.investigator for _, arrival in lookups} == {LOOKUP_CALLER}
    assert sum(member < 10 for member, _ in lookups) / len(lookups) == pytest.approx(0.5, abs=0.02)
    hit_count = sum(bool(arrival.question.expected_silos) for _, arrival in lookups)
    assert hit_count / len(lookups) == pytest.approx(0.1, abs=0.02)
    kinds = Counter(arrival.question.kind for _, arrival in arrivals)
    assert kinds["case_narrative"] / len(arrivals) == pytest.approx(0.02, abs=0.005)


def test_every_member_asks_once_for_the_account_that_30_percent_hold():
    arrivals = list_arrivals(NationalTraffic(CONSORTIUM, 10, wide_account_offsets_s=[5]), 15)
    wide = [(member, each) for member, each in arrivals if each.question.kind == "wide_account"]
    assert sorted(member for member, _ in wide) == list(range(150))
    holders = wide[0][1].question.expected_silos
    assert len(holders) == 45
    for index in range(140, 150):
        rows = CONSORTIUM.generate_rows(index, CONSORTIUM.document_counts[index], 0)
        is_holder = any(CONSORTIUM.wide_account in row["text"] for row in rows)
        assert is_holder == (CONSORTIUM.silo_names[index] in holders)


def test_faults_hit_disjoint_silos():
    *groups, _ = plan_faults([f"bank-{index}" for index in range(2700)], 0, [], True)
    assert list(map(len, groups)) == [14, 22, 675]
    assert len(set().union(*groups)) == 711
