"""Run `fedanswer COMMAND ... CONFIG_FILE` with only an operator's privileges.

A local cluster's keys and documents all belong to the user who started it. This launcher keeps
them, and the enclaves' memory, from the processes that play the operator.
"""

import os
import sys
from pathlib import Path

from fedanswer.cli.main import run_command
from fedanswer.common.directories import get_descriptor_path
from fedanswer.platform.isolation import confine_operator_process


def run_confined_command(command: str, *arguments: str) -> None:
    config_file = Path(arguments[-1])
    alias = get_descriptor_path(os.open(config_file, os.O_PATH))
    confine_operator_process([config_file])
    run_command(command, [*arguments[:-1], str(alias)])


if __name__ == "__main__":
    run_confined_command(*sys.argv[1:])
