"""Daily limits and watches at 00:00 UTC, with the clock of every process of a cluster set ahead."""

import shutil
import signal
import time
from base64 import b64encode
from datetime import UTC, datetime, timedelta

import httpx2
import psutil
import pytest

from fedanswer.platform.builder import PACKAGE_DIRECTORY, build_image
from tests.conftest import open_cluster_factory
from tests.gateway.support import (
    ACCOUNT,
    CORPUS,
    get_error,
    get_usage,
    import_text,
    wait_for_all_silos,
)
from tests.support import wait_until

DAY_S = 86_400
START_LEAD_S = 900  # It exceeds the test's timeout, so only the signal ends the day.
# Other processes ignore this signal. It moves a clock to 3 s before its next midnight.
CLOCK_SOURCE = """
import signal as _signal, time as _time
_get_real_time, _offset_s = _time.time, {offset_s}
def _advance_clock(*arguments):
    global _offset_s
    _offset_s += 86_400 - 3 - _time.time() % 86_400
_time.time = lambda: _get_real_time() + _offset_s
_signal.signal(_signal.SIGWINCH, _advance_clock)
"""


@pytest.fixture
def midnight_s(monkeypatch, tmp_path):
    """Set the clocks of this process, its children and the image `tmp_path/image.zip`."""
    midnight_s = (time.time() // DAY_S + 2) * DAY_S
    offset_s, get_real_time = midnight_s - START_LEAD_S - time.time(), time.time
    source = CLOCK_SOURCE.format(offset_s=offset_s)
    package = shutil.copytree(
        PACKAGE_DIRECTORY, tmp_path / "source/fedanswer", ignore=shutil.ignore_patterns("*.pyc")
    )
    with (package / "__init__.py").open("a") as file:
        file.write(source)
    build_image(tmp_path / "image.zip", package)
    (tmp_path / "sitecustomize.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setattr(time, "time", get_real_time)
    previous_handler = signal.getsignal(signal.SIGWINCH)
    exec(source, {})
    yield midnight_s
    signal.signal(signal.SIGWINCH, previous_handler)


def test_limit_resets_at_midnight_and_holds_again(midnight_s, tmp_path, tmp_path_factory):
    def exhaust_limit():
        """Return the number of answers before the refusal."""
        body = {"question": "Odalys Brennerman", "wait_for_all": True}
        for answer_count in range(21):
            if not (response := client.post("answers", json=body)).is_success:
                assert get_error(response) == (429, "release_limit_exceeded")
                return answer_count
        pytest.fail("No question was refused")

    def exhaust_lookups():
        """Return the number of lookups before the refusal."""
        body = {"question": "SSN 512-44-7781", "wait_for_all": True}
        for lookup_count in range(501):
            response = client.post("answers", json=body, headers={"X-Investigator": "bo"})
            if not response.is_success:
                assert get_error(response) == (429, "lookup_limit_exceeded")
                return lookup_count
        pytest.fail("No lookup was refused")

    def advance_clocks(nodes):
        for node in nodes:
            # A platform's child process signs the evidence.
            for pid in cluster.get_node(node.name).pids if node.role == "platform" else ():
                for child in psutil.Process(pid).children():
                    child.send_signal(signal.SIGWINCH)
            cluster.signal_node(node.name, signal.SIGWINCH)

    def get_watch():
        return client.get("watches", headers=watcher).json()[0]

    def wait_for_screening():
        wait_until(lambda: client.get(screening).json()["state"] != "running")
        return client.get(screening).json()

    with open_cluster_factory(tmp_path_factory, tmp_path / "image.zip") as start_cluster:
        settings = {"replica_count": 1, "coordinator_count": 1, "word_vectors": False}
        cluster = start_cluster(CORPUS, daily_limit=20, gateway=True, **settings)
        url, token = cluster.get_console_url().split("/#token=")
        headers = {"Authorization": f"Bearer {token}", "X-Investigator": "ann"}
        client = httpx2.Client(base_url=f"{url}/api/v1", headers=headers, timeout=60)
        assert exhaust_limit() == get_usage(cluster)["bank-a/ann"] == 18
        upload = {"file_name": "a.csv", "content": b64encode(ACCOUNT.encode()).decode()}
        screening = f"screenings/{client.post('screenings', json=upload).json()['id']}"
        assert wait_for_screening()["error"]["code"] == "release_limit_exceeded"
        assert exhaust_lookups() == 500
        watcher, nodes = {"X-Investigator": "cy"}, cluster.topology.list_nodes()
        body = {"question": "account 4402918855", "wait_for_all": True}
        answer_id = client.post("answers", json=body, headers=watcher).json()["id"]
        body = {"answer_id": answer_id, "until": str(datetime.now(UTC).date() + timedelta(9))}
        client.post("watches", json=body, headers=watcher).raise_for_status()

        advance_clocks(nodes)
        signal.raise_signal(signal.SIGWINCH)
        wait_until(lambda: time.time() > midnight_s + 1)
        wait_until(lambda: "bank-a/ann" not in get_usage(cluster))
        wait_for_all_silos(cluster)

        client.post(f"{screening}/resume").raise_for_status()
        assert wait_for_screening()["row_counts"]["match"] == 2
        assert exhaust_limit() == 17
        assert get_usage(cluster)["bank-a/ann"] == 18
        assert exhaust_lookups() == 500

        import_text(cluster, "bank-c", "A wire went to account 4402918855.")
        assert get_watch()["updates"] == []
        advance_clocks(node for node in nodes if node.role != "gateway")
        signal.raise_signal(signal.SIGWINCH)
        wait_until(lambda: time.time() > midnight_s + DAY_S + 1)
        wait_for_all_silos(cluster)
        advance_clocks(node for node in nodes if node.role == "gateway")
        wait_until(lambda: get_watch()["updates"], timeout_s=180)
        [update] = get_watch()["updates"]
        assert [change["silo"] for change in update["changes"]] == ["bank-c"]
