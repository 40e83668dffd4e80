"""A silo that cannot contribute is not ready, and says why."""

import os
import socket
import urllib.error
import urllib.request

import pytest
from msgspec.structs import replace

from fedanswer import Client, SiloAdmin
from fedanswer.common.config import write_config
from fedanswer.member.silo.admin.doctor import run_checks
from tests.support import run_command, wait_until

MEMBER = "bank-2"
# The silo's clock is ahead by the number in this file.
CLOCK_SHIM = """
import pathlib, time
get_time, path = time.time, pathlib.Path(__file__).with_name("offset")
time.time = lambda: get_time() + int(path.read_text() or 0)
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    documents = [{"id": "1", "text": "Account 7731-0045-9921 got a wire."}]
    return start_module_cluster({f"bank-{number}": documents for number in range(3)})


def restart_silo(cluster, **settings):
    path = cluster.get_silo_config_path(MEMBER)
    cluster.stop_node(MEMBER)
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        config = SiloAdmin.from_config(path).config
        write_config(path, replace(config, monitoring_address=address, **settings))
        cluster.start_node(MEMBER)
    return SiloAdmin.from_config(path)


def get_outcome(cluster):
    with Client.from_profile(cluster.get_profile_path("bank-0")) as client:
        answer = client.ask("account 7731-0045-9921", investigator="alice", wait_for_all=True)
    return answer.audit.outcomes[MEMBER]


def assert_cause_is_named(admin, cause):
    wait_until(lambda: admin.get_status().cause == cause)
    assert (status := admin.get_status()).state != "ready"
    assert any(status.waiting_for in finding.fix for finding in run_checks(admin.config))
    assert f'fedanswer_silo_blocked{{cause="{cause}"}} 1.0' in admin.get_metrics()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with pytest.raises(urllib.error.HTTPError, match="503") as error:
        opener.open(f"http://{admin.config.monitoring_address}/healthz")
    assert cause in error.value.read().decode()


def test_wrong_clock_is_named_before_any_question(cluster, tmp_path_factory, monkeypatch):
    tmp_path = tmp_path_factory.mktemp("clock")  # The silo reads it until a later test stops it.
    (tmp_path / "sitecustomize.py").write_text(CLOCK_SHIM)
    (offset_file := tmp_path / "offset").write_text("0")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        admin = restart_silo(cluster)
    offset_file.write_text("90")
    assert_cause_is_named(admin, "clock")
    assert get_outcome(cluster) == "expired"
    offset_file.write_text("0")
    assert admin.get_status().state == "ready"
    assert get_outcome(cluster) == "contributed"


def test_member_limit_of_one_investigator_refuses_nobody(cluster):
    assert_cause_is_named(restart_silo(cluster, member_daily_limit=300), "limit")
    assert get_outcome(cluster) == "limit_below_minimum"
    assert restart_silo(cluster, member_daily_limit=6000).get_status().state == "ready"


@pytest.mark.parametrize("daily_limit", [10**6, 300], ids=["anchor", "top_up"])
def test_silo_that_cannot_reserve_releases_is_not_ready(cluster, tmp_path, daily_limit):
    admin = restart_silo(cluster, daily_limit=daily_limit, member_daily_limit=20 * daily_limit)
    (trust_directory := admin.config.trust_directory).rename(tmp_path / "trust")
    trust_directory.touch()
    try:
        wait_until(lambda: get_outcome(cluster) != "contributed")
        wait_until(lambda: admin.get_status().cause == "ledger")
        assert "trust_directory cannot be written" in admin.get_status().waiting_for
    finally:
        trust_directory.unlink()
        (tmp_path / "trust").rename(trust_directory)
    wait_until(lambda: admin.get_status().state == "ready")
    assert get_outcome(cluster) == "contributed"


def test_removed_member_names_its_removal_and_not_the_refused_links(start_cluster, tmp_path):
    documents = [{"id": "1", "text": "The branch opened late."}]
    silos = dict.fromkeys(["bank-0", "bank-1", MEMBER], documents)
    cluster = start_cluster(silos, replica_count=1, coordinator_count=1)
    proposal, signatures = tmp_path / "proposal", [tmp_path / name for name in silos]
    url = cluster.topology.coordinator_urls[0]
    options = "--chain", cluster.layout.policy_file, "--coordinator", url
    commands = [("propose", proposal, "--remove-member", MEMBER, *options)]
    for path in signatures[:2]:
        config_path = cluster.get_silo_config_path(path.name)
        commands.append(("sign", proposal, "--config", config_path, "--output", path))
    for command in [*commands, ("apply", proposal, *signatures[:2], *options)]:
        assert (result := run_command("policy", *command)).returncode == 0, result.stderr
    assert_cause_is_named(restart_silo(cluster), "membership")
