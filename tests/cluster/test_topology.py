import pytest

from fedanswer.cluster import planning
from fedanswer.cluster.settings import ClusterSettings


@pytest.mark.parametrize(
    ("cpu_count", "setting", "expected"),
    [(10, None, True), (20, None, False), (10, False, False), (20, True, True)],
)
def test_load_is_concentrated_only_on_few_cpus(monkeypatch, cpu_count, setting, expected):
    monkeypatch.setattr(planning.os, "sched_getaffinity", lambda _: range(cpu_count))
    silo_names = [f"bank-{index}" for index in range(120)]
    settings = ClusterSettings(concentrates_load=setting)
    with planning.plan_topology(settings, silo_names, None) as topology:
        assert topology.concentrates_load is expected
