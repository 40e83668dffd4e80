import pytest

from fedanswer.cluster import planning
from fedanswer.cluster.settings import ClusterSettings


@pytest.mark.parametrize(
    ("cpu_count", "setting", "expected"),
    [(20, None, True), (32, None, False), (20, False, False), (32, True, True)],
)
def test_load_is_concentrated_only_on_few_cpus(monkeypatch, cpu_count, setting, expected):
    monkeypatch.setattr(planning.os, "sched_getaffinity", lambda _: range(cpu_count))
    silo_names = [f"bank-{index}" for index in range(120)]
    settings = ClusterSettings(concentrates_load=setting)
    with planning.plan_topology(settings, silo_names, None) as topology:
        assert topology.concentrates_load is expected
