import json
import subprocess
import sys


def test_dry_run_reports_an_id_that_the_import_refuses(start_cluster, tmp_path):
    def run_command(*arguments):
        command = [sys.executable, "-m", "fedanswer", "silo", *arguments, "--config", config]
        return subprocess.run(command, check=False, capture_output=True, text=True)

    corpus = {"bank": [{"id": "7", "text": "Account 71100050 got a wire."}]}
    cluster = start_cluster(corpus, quorum=1, replica_count=1, coordinator_count=1)
    config = cluster.get_silo_config_path("bank")
    (path := tmp_path / "a.csv").write_text("Case ID,Notes\n7,The caller ordered checks.\n")
    dry_run, actual = (run_command("import", path, *each) for each in (["--dry-run"], []))
    assert dry_run.returncode == actual.returncode == 1
    assert dry_run.stderr.partition("The import would give")[0] == actual.stderr
    assert "duplicate_id" in dry_run.stderr

    run_command("retract", "9", "--allow-unknown")
    path.write_text("ID,Notes\n7,Corrected.\n8,New.\n9,Retracted.\n")
    dry_run, actual = (run_command("import", path, *each) for each in (["--dry-run"], []))
    assert actual.stdout == "1 added, 1 updated, 0 unchanged, 1 retracted, 0 rejected\n"
    assert dry_run.stdout == "3 valid, 0 rejected\n"
    prediction = actual.stdout.removesuffix(", 0 rejected\n")
    assert dry_run.stderr == f"{actual.stderr}The import would give: {prediction}\n"

    cluster.stop_node("bank")
    dry_run = run_command("import", path, "--dry-run", "--json")
    assert (dry_run.returncode, json.loads(dry_run.stdout)["valid_count"]) == (0, 3)
    assert "not compared" in dry_run.stderr
