import re
import shutil
from contextlib import closing
from http.client import HTTPConnection

import pytest
from prometheus_client.parser import text_string_to_metric_families

from fedanswer import SiloAdmin
from tests.deployment.machines import REPOSITORY, run_shell

RULES_FILE = REPOSITORY / "deploy/prometheus/alerts.yml"
DASHBOARD_FILE = REPOSITORY / "deploy/grafana/dashboard.json"


def fetch_text(address, path):
    with closing(HTTPConnection(address)) as connection:
        connection.request("GET", path)
        return connection.getresponse().read().decode()


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_rules_are_valid_and_fire_as_expected():
    run_shell(f"promtool check rules '{RULES_FILE}'")
    run_shell("promtool test rules tests/deployment/alert_cases.yml", cwd=REPOSITORY)


def test_every_series_that_a_rule_or_panel_selects_is_exported(start_cluster):
    corpus = {"bank-a": [{"id": "1", "text": "A wire."}]}
    cluster = start_cluster(corpus, replica_count=1, coordinator_count=1, gateway=True)
    fetch_text(cluster.topology.gateway_address, "/api/v1/person")
    expositions = [
        fetch_text(cluster.topology.gateway_address, "/metrics"),
        fetch_text(cluster.topology.coordinator_addresses[0], "/metrics"),
        SiloAdmin.from_config(cluster.get_silo_config_path("bank-a")).get_metrics(),
    ]
    families = [family for text in expositions for family in text_string_to_metric_families(text)]
    samples = [sample for family in families for sample in family.samples]
    expressions = RULES_FILE.read_text() + DASHBOARD_FILE.read_text()
    selectors = re.findall(r"(fedanswer_\w+)(?:\{(.*?)\})?", expressions)
    assert selectors
    for name, matchers in selectors:
        label_names = set(re.findall(r'(\w+)[=!]~?"', matchers))
        exact_labels = set(re.findall(r'(\w+)="(.*?)"', matchers))
        assert any(
            label_names <= sample.labels.keys() and exact_labels <= sample.labels.items()
            for sample in samples
            if sample.name == name
        ), f"{name}{{{matchers}}}"
