"""Check a model exhaustively with Spin. Arguments: [MODEL.pml] and definitions like FAULTS=2."""

import subprocess
import sys
import tempfile
from pathlib import Path


def check_model(definitions, model_name="store.pml"):
    """Return the verifier's report."""
    model_path = Path(__file__).absolute().with_name(model_name)
    with tempfile.TemporaryDirectory() as directory:
        for command in (
            ["spin", *(f"-D{definition}" for definition in definitions), "-a", model_path],
            ["gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=16000", "-o", "pan", "pan.c"],
            ["./pan", "-m100000", "-n"],
        ):
            report = subprocess.check_output(command, cwd=directory, text=True)
    return report


def is_verified(report):
    is_partial = "Search not completed" in report or "depth too small" in report
    return "errors: 0" in report and not is_partial


if __name__ == "__main__":
    names = [each for each in sys.argv[1:] if each.endswith(".pml")]
    print(model_report := check_model([each for each in sys.argv[1:] if each not in names], *names))
    sys.exit(not is_verified(model_report))
