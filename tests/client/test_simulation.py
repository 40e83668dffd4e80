from collections import Counter
from random import Random

import pytest

from fedanswer.enclave.aggregator import admission
from fedanswer.member.client import calls, routes, window
from fedanswer.operator.coordinator import health, read_window
from verification import routing_nodes
from verification.routing import SCENARIOS, find_violations

KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.mark.parametrize("scenario", SCENARIOS)
@pytest.mark.parametrize("seed", range(3))
def test_requirements_hold(scenario, seed):
    assert find_violations(scenario, seed) == []


@pytest.mark.parametrize(
    ("scenario", "seed"),
    [
        ("starved", 1001),
        ("burst", 3007),
        ("bulk", 3031),
        ("bulk", 4576),
        ("burst", 3239),
        ("burst", 5),
        ("burst", 6),
        ("costly", 17),
        ("overload", 3),
        ("outage", 445),
        ("outage", 5084),
        ("slow_silos", 462),
        ("flapping_quorum", 1966),
        ("lost_batches", 4),
        ("lost_batches", 6),
        ("lost_batches", 9),
        ("lost_batches", 318),
        ("faults", 1_500_717),
        ("lost_batches", 1_501_888),
        ("slow_silos", 1_501_122),
        ("outage", 1_500_775),
        ("faults", 4_001_987),
        ("faults", 5_000_537),
        ("overload", 930_381),
        ("lost_batches", 6_000_088),
        ("slow_silos", 12_001_582),
        ("slow_silos", 12_001_862),
    ],
)
def test_requirements_hold_in_runs_that_once_failed(scenario, seed):
    assert find_violations(scenario, seed) == []


def test_outages_backlog_extends_no_deadline():
    assert find_violations("outage", 15_000_155) == []


@pytest.mark.parametrize(
    ("owner", "name", "value", "scenario", "expected_figure"),
    [
        (calls.CallScheduler, "_is_overdue", lambda *_: False, "faults", "wrongful_refusal_count"),
        (
            calls.CallScheduler,
            "_is_overdue",
            lambda *_: False,
            "lost_batches",
            "wrongful_refusal_count",
        ),
        (window, "SLOTS_PER_ANSWER", 10**9, "overload", "wrongful_refusal_count"),
        (calls.CallScheduler, "_is_overdue", lambda *_: True, "slow_silos", "repeated_percent"),
        (routes, "PING_INTERVAL_S", 0.1, "slow_silos", "pings_per_s"),
        (window, "MIN_BACKLOG_COUNT", 10**9, "burst", "wrongful_refusal_count"),
        (window, "MAX_BACKLOG_GROWTH", 10**9, "overload", "max_latency_s"),
        (health, "_find_degraded", lambda *_: set(), "starved", "p90_s"),
        (health, "OUTAGE_BACKLOG_S", 0, "outage", "overloaded_count"),
        (admission, "TARGET_BATCH_DURATION_S", 0.01, "overload", "unused_percent"),
    ],
)
def test_disabled_safeguard_is_reported(monkeypatch, owner, name, value, scenario, expected_figure):
    monkeypatch.setattr(owner, name, value)
    violations = (each for seed in range(20) for each in find_violations(scenario, seed))
    assert any(expected_figure in violation for violation in violations)


@pytest.mark.parametrize(
    ("scenario", "seed"),
    [("slow_silos", 9_001_152), ("slow_silos", 9_001_272), ("lost_batches", 9_001_248)],
)
def test_requirements_hold_when_faults_coincide(scenario, seed):
    assert find_violations(scenario, seed) == []


def test_lost_call_is_repeated_after_an_older_request_has_expired():
    assert find_violations("faults", 13_001_057) == []


def test_light_calls_overtake_requests_that_an_aggregator_has_yet_to_read(monkeypatch):
    def has_wrongful_refusal():
        return any("wrongful_refusal_count" in each for each in find_violations("overload", 3))

    monkeypatch.setattr(routing_nodes, "AUTHENTICATION_S", 0.002)
    assert not has_wrongful_refusal()
    monkeypatch.setattr(read_window.ReadWindow, "is_full", False)
    assert has_wrongful_refusal()


def test_call_without_priority_is_answered_beside_its_clients_bulk_backlog():
    assert find_violations("bulk", 3040) == []


def test_backlog_that_faults_cause_extends_no_deadline():
    assert find_violations("faults", 77_000_004) == []


@pytest.mark.parametrize(
    ("scenario", "seed"),
    [
        pytest.param("faults", 79_000_094, marks=KNOWN_ISSUE),
        ("outage", 78_000_021),
        pytest.param("outage", 91_000_105, marks=KNOWN_ISSUE),
        pytest.param("outage", 91_000_259, marks=KNOWN_ISSUE),
    ],
)
def test_faults_that_coincide_cause_no_wrong_refusal(scenario, seed):
    assert find_violations(scenario, seed) == []


def count_results_of_overload(slowdown):
    """The silos' capacity falls by the factor `slowdown`, in the middle of an overload."""
    world = routing_nodes.World(Random(0), 3, loses_batches=False)
    for index in range(12):
        client = routing_nodes.Client(world, f"bank-{index}")
        client.ask_questions("heavy", 3 * routing_nodes.CAPACITY / 12)
    world.schedule_event(7, setattr, world, "capacity", routing_nodes.CAPACITY / slowdown)
    world.run_until(routing_nodes.END_S + 3.1)
    return Counter(question.result for question in world.questions)


@pytest.mark.parametrize("slowdown", [2, pytest.param(4, marks=KNOWN_ISSUE)])
def test_loss_of_cpu_time_in_an_overload_times_out_no_call(slowdown):
    assert count_results_of_overload(slowdown).keys() == {"answered", "overloaded"}
