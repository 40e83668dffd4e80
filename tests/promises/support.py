"""The consortium that the promise tests share."""

import subprocess
import sys

from fedanswer.workload.corpus import Consortium

CONSORTIUM = Consortium(seed=11, silo_count=3)
DOCUMENT_COUNT = 300
OWNER, ASKER, BYSTANDER = CONSORTIUM.silo_names


def run_command(*arguments, **options):
    command = [sys.executable, "-m", "fedanswer", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False, **options)
