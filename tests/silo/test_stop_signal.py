"""No boot follows a stop signal, even one that arrives while the previous boot closes."""

import subprocess
import sys

SCRIPT = """
import signal, sys
from unittest import mock
from fedanswer.member.silo import process

async def end_boot(*arguments):
    signal.raise_signal(signal.SIGTERM)
    await arguments[-1].wait()
    raise process._BootEndedError

for name in sys.argv[1:]:
    setattr(process, name, mock.MagicMock())
for config in mock.Mock(), mock.Mock(peer_address=None, replication_address=None):
    process._serve_silo = lambda *arguments, boots=[end_boot]: boots.pop()(*arguments)
    process.Pair().wait_for_takeover().config = config
    process.run_silo(lambda: config)
"""
MOCKED_NAMES = (
    "Collection Identity Pair PrivateKeys TrustDirectory activate_next_keys lock_data_directory "
    "prepare_kernels remove_abandoned_copies remove_ticket"
)


def test_signal_during_the_end_of_a_boot_stops_a_paired_and_a_single_silo():
    command = [sys.executable, "-c", SCRIPT, *MOCKED_NAMES.split()]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
    assert (result.stdout + result.stderr).count("silo_stopped") == 2
