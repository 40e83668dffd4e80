"""A command's change of the controls. It succeeds only if the silo that runs here obeys it."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.member.silo.admin import messages
from fedanswer.member.silo.admin.call import open_call
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.controls import Controls
from fedanswer.member.silo.locks import is_silo_running
from fedanswer.member.silo.trust import TrustDirectory

RECONNECT_INTERVAL_S = 0.1
RECONNECT_TIMEOUT_S = 10.0
RELEASE_CHECK_TIMEOUT_S = 5.0


def _reload_controls(config: SiloConfig, timeout_s: float) -> int:
    with open_call(config, messages.ReloadControls(), timeout_s) as call:
        return call.receive_result(int)


def resolve_directories(config: SiloConfig) -> SiloConfig:
    """Return `config` with the directories of the pair's process that listens on `admin_socket`.

    A local cluster's pair has one socket, so that silo.toml reaches the active process. The paths
    of a silo in another mount namespace are ignored, since no silo holds a lock there.
    """
    if not config.peer_address:
        return config
    with (
        suppress(FedanswerError, OSError),
        open_call(config, messages.GetDirectories(), RELEASE_CHECK_TIMEOUT_S) as call,
    ):
        trust, data = (Path(os.fsdecode(p)) for p in call.receive_result(tuple[bytes, bytes]))
        if is_silo_running(resolved := replace(config, trust_directory=trust, data_directory=data)):
            return resolved
    return config


def _require_serving_silo(config: SiloConfig, timeout_s: float) -> None:
    """A standby on this machine takes the socket before it takes over from the serving silo."""
    if not resolve_directories(config).trust_directory.samefile(config.trust_directory):
        message = (
            f"The change is stored in trust_directory={config.trust_directory}, but the process "
            "of another one has taken over. Repeat the command"
        )
        raise FedanswerError("unavailable", message)
    with open_call(config, messages.GetStatus(), timeout_s) as call:
        status = call.receive_result(messages.SiloStatus)
    if status.boot_counter is None and config.peer_address:
        message = (
            "The change is stored here, but this silo is still starting, and the other one may be "
            "active. Repeat the command where the silo is active"
        )
        raise FedanswerError("unavailable", message)
    if status.boot_counter is None and is_silo_running(config, ignored_pid=status.pid):
        message = (
            f"The change is stored, but only the starting silo with pid={status.pid} has confirmed "
            "it, and another runs here. Repeat the command once one of them has exited"
        )
        raise FedanswerError("unavailable", message)


@contextmanager
def edit_controls(config: SiloConfig) -> Iterator[Controls]:
    """Edit the stored controls, unless a silo of another release, which cannot read them, runs."""
    if not is_silo_running(config):
        try:
            _reload_controls(config, RELEASE_CHECK_TIMEOUT_S)
        except FedanswerError as error:
            if error.code == "wrong_release":
                raise
    with TrustDirectory(config.trust_directory).edit_controls() as controls:
        yield controls


def notify_silo(config: SiloConfig, timeout_s: float) -> int:
    """Have the silo apply the stored controls, and return its number of aggregators.

    A silo takes its ServingLock before it reads the controls, so a stopped one needs no notice.
    """
    deadline_s = time.monotonic() + min(timeout_s, RECONNECT_TIMEOUT_S)
    while True:
        try:
            aggregator_count = _reload_controls(config, timeout_s)
            _require_serving_silo(config, timeout_s)
            return aggregator_count
        except FedanswerError as error:
            if error.code != "silo_not_running":
                raise
        if not is_silo_running(config):
            break
        if time.monotonic() >= deadline_s:
            message = (
                "The change is stored, but the running silo does not listen on "
                f"admin_socket={config.admin_socket}, and may not obey it. Restart the silo"
            )
            raise FedanswerError("unavailable", message)
        time.sleep(RECONNECT_INTERVAL_S)
    if config.peer_address:
        message = (
            "The change is stored here, but no silo is active on this machine, and the other one "
            "does not know it. Repeat the command where the silo is active"
        )
        raise FedanswerError("fenced", message)
    if TrustDirectory(config.trust_directory).is_superseded:
        message = (
            "The change is stored here, but the silo of another machine has taken over and does "
            "not know it. Repeat the command there"
        )
        raise FedanswerError("fenced", message)
    return 0
