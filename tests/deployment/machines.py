"""Simulated machines: a directory and an anonymous network namespace each.

No namespace has a route to the host's network.
"""

import os
import re
import shlex
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from fedanswer.platform.connection import is_platform_listening
from tests.support import open_process, wait_until

REPOSITORY = Path(__file__).parents[2]
UNIT_DIRECTORY = REPOSITORY / "deploy/systemd"
COMMAND_TIMEOUT_S = 240
IS_ROOT = os.geteuid() == 0


def run_shell(command, prefix=(), timeout_s=COMMAND_TIMEOUT_S, **options):
    """Return the standard output of a shell command that must succeed."""
    arguments = [*prefix, "bash", "-euo", "pipefail", "-c", command]
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with open_process(arguments, **pipes, **options) as process:
        output, errors = process.communicate(timeout=timeout_s)
    assert process.returncode == 0, f"{command} in {options.get('cwd')}:\n{output}{errors}"
    return output


def create_environment(**variables):
    """Return an environment whose PATH finds the fedanswer under test."""
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin:/sbin"
    return {**os.environ, "PATH": path, "PYTHONDONTWRITEBYTECODE": "", **variables}


class Machine:
    def __init__(self, directory, environment, unshare_command, resources):
        directory.mkdir()
        self.directory = directory
        self.environment = environment
        self.services = {}
        self._resources = resources
        command = [*unshare_command, "sh", "-c", "echo $$; exec cat"]
        holder = open_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.pid = int(resources.enter_context(holder).stdout.readline())
        user_options = [] if IS_ROOT else ["--user", "--preserve-credentials"]
        self.prefix = ["nsenter", f"--target={self.pid}", "--net", *user_options]

    def run_command(self, command):
        command = command.removeprefix("sudo ")
        if command.startswith("systemctl "):
            return self._run_systemctl(*command.replace("enable --now", "start").split()[1:])
        return run_shell(command, self.prefix, cwd=self.directory, env=self.environment)

    def start_process(self, name, command, **options):
        with (self.directory / f"{name}.log").open("a") as log_file:
            options |= {"cwd": self.directory, "env": self.environment, "stderr": log_file}
            return self._resources.enter_context(open_process([*self.prefix, *command], **options))

    def _run_systemctl(self, action, *units):
        """Stand in for systemd, with the ExecStart and capabilities of the shipped units."""
        for unit in units:
            if action in ("stop", "restart"):
                process = self.services.pop(unit)
                process.terminate()
                assert process.wait(COMMAND_TIMEOUT_S) == 0
            if action in ("start", "restart"):
                self.services[unit] = self.start_process(unit, read_unit_command(unit), umask=0o077)
                if unit == "fedanswer-platform":  # systemd would restart a replica that is early.
                    socket_file = self.directory / "platform/platform.sock"
                    wait_until(lambda path=socket_file: is_platform_listening(path))


def read_unit_command(unit):
    text = (UNIT_DIRECTORY / f"{unit}.service").read_text()
    settings = dict(re.findall(r"^(\w+)=(.*)$", text, re.MULTILINE))
    command = shlex.split(settings["ExecStart"])
    if capabilities := settings["CapabilityBoundingSet"].lower().replace("cap_", "+").split():
        return ["setpriv", "--nnp", f"--bounding-set=-all,{','.join(capabilities)}", *command]
    return command


class Network(ExitStack):
    """Machines on two bridges, `outside` and `inside`, between which nothing is routed."""

    def __init__(self, directory, environment):
        super().__init__()
        self._directory = directory
        self._environment = environment
        self.public_directory = directory / "public"
        self.public_directory.mkdir()
        unshare = ["unshare", "--net", *([] if IS_ROOT else ["--map-root-user"])]
        try:
            probe = "ip link add name probe type bridge; ip link add type veth"
            run_shell(probe, unshare, env=environment)
        except (AssertionError, FileNotFoundError) as error:
            pytest.skip(f"Cannot create network namespaces with a bridge: {error}")
        self._switch = Machine(directory / "switch", environment, unshare, self)
        for bridge in ("outside", "inside"):
            self._switch.run_command(f"ip link add name {bridge} up type bridge")

    def add_machine(self, name, address_by_bridge, **variables):
        unshare = [*self._switch.prefix, "unshare", "--net"]
        machine = Machine(self._directory / name, self._environment | variables, unshare, self)
        (machine.directory / "public").symlink_to(self.public_directory)
        for bridge, address in address_by_bridge.items():
            self._switch.run_command(
                f"ip link add name {bridge}{machine.pid} up master {bridge} "
                f"type veth peer name {bridge} netns {machine.pid}"
            )
            machine.run_command(
                f"ip address add {address}/24 dev {bridge}; "
                f"ip link set dev {bridge} up; ip link set dev lo up"
            )
        return machine
