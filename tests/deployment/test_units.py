import shutil

import pytest

from tests.deployment.machines import UNIT_DIRECTORY, create_environment, run_shell

pytestmark = pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")

MAX_EXPOSURE = 30  # Of 100. The platform, which needs root, is the most exposed.


@pytest.mark.parametrize("role", ["coordinator", "gateway", "platform", "replica", "silo"])
def test_unit_is_valid_and_hardened(role, tmp_path):
    shutil.copytree(UNIT_DIRECTORY, tmp_path, dirs_exist_ok=True)
    unit = tmp_path / f"fedanswer-{role}.service"
    executable = shutil.which("fedanswer", path=create_environment()["PATH"])
    unit.write_text(unit.read_text().replace("ExecStart=fedanswer", f'ExecStart="{executable}"'))
    assert "fedanswer" not in run_shell(f"systemd-analyze verify '{unit}' 2>&1")
    run_shell(f"systemd-analyze security --offline=yes --threshold={MAX_EXPOSURE} '{unit}'")


def test_death_of_a_worker_or_restart_of_the_platform_stops_no_other_process():
    def read_settings(name):
        return set((UNIT_DIRECTORY / name).read_text().splitlines())

    assert "OOMPolicy=continue" in read_settings("fedanswer-.service.d/common.conf")
    assert "KillMode=process" in read_settings("fedanswer-platform.service")
    replica_settings = read_settings("fedanswer-replica.service")
    assert not any(
        each.startswith(("Requires=", "BindsTo=", "PartOf=")) for each in replica_settings
    )
