import subprocess
import sys

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A dry run reads only the files")
def test_dry_run_reports_an_id_that_the_import_refuses(start_cluster, tmp_path):
    corpus = {"bank": [{"id": "7", "text": "Account 71100050 got a wire."}]}
    cluster = start_cluster(corpus, quorum=1, replica_count=1, coordinator_count=1)
    (path := tmp_path / "a.csv").write_text("Case ID,Notes\n7,The caller ordered checks.\n")
    config = cluster.get_silo_config_path("bank")
    command = [sys.executable, "-m", "fedanswer", "silo", "import", "--config", config, path]
    dry_run, actual = (
        subprocess.run([*command, *each], check=False) for each in (["--dry-run"], [])
    )
    assert dry_run.returncode == actual.returncode
