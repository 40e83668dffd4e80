"""Model-check store.pml exhaustively with Spin. Arguments are definitions, such as FAULTS=2."""

import subprocess
import sys
import tempfile
from pathlib import Path

MODEL_PATH = Path(__file__).absolute().with_name("store.pml")


def check_model(definitions):
    """Return the verifier's report."""
    with tempfile.TemporaryDirectory() as directory:
        for command in (
            ["spin", *(f"-D{definition}" for definition in definitions), "-a", MODEL_PATH],
            ["gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=16000", "-o", "pan", "pan.c"],
            ["./pan", "-m100000", "-n"],
        ):
            report = subprocess.check_output(command, cwd=directory, text=True)
    return report


def is_verified(report):
    is_partial = "Search not completed" in report or "depth too small" in report
    return "errors: 0" in report and not is_partial


if __name__ == "__main__":
    print(model_report := check_model(sys.argv[1:]))
    sys.exit(not is_verified(model_report))
