"""The replayed silos use a silo's internal classes, so a change to those must not break them."""

import subprocess
import sys
from pathlib import Path

NARRATIVES = "text\n" + "".join(f"The bank returned payment {index}.\n" for index in range(30))


def test_replayed_silos_give_right_answers(tmp_path):
    (text_file := tmp_path / "narratives.csv").write_text(NARRATIVES)
    options = f"""
        {tmp_path / "recording"} --text-file {text_file} --silo-count 3 --replica-count 1
        --aggregator-count 1 --replay-process-count 1 --process-count 1 --rate 20 --duration-s 2
        --stream-seed 1 --warm-clients
    """
    command = [sys.executable, "-m", "benchmarks.national.replay", *options.split()]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    assert " wrong_answers={} " in output and " member_recall=1.0 " in output
