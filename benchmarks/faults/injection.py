"""Faults of processes, disks and links in a local cluster."""

import errno
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil
from msgspec.structs import replace

from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.ports import reserve_addresses
from fedanswer.cluster.settings import Node
from fedanswer.config import parse_address, read_config, write_config
from fedanswer.platform.config import ReplicaConfig

SMALL_DISK_SIZE = "512m"


def get_data_directory(cluster: LocalCluster, name: str) -> Path:
    return cluster.layout.volume_directory / name


@contextmanager
def pause_nodes(cluster: LocalCluster, *names: str) -> Iterator[None]:
    try:
        for name in names:
            cluster.signal_node(name, signal.SIGSTOP)
        yield
    finally:
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)


def copy_disk(cluster: LocalCluster, name: str) -> Path:
    """Return a copy of the data directory of `name`, as a crash would leave it."""
    copy = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=cluster.layout.volume_directory))
    with pause_nodes(cluster, name):
        subprocess.run(["cp", "-aT", get_data_directory(cluster, name), copy], check=True)
    return copy


def replace_disk(cluster: LocalCluster, name: str, copy: Path | None) -> None:
    """Kill `name`, and replace its data directory with `copy`, or with an empty one."""
    cluster.kill_node(name)
    shutil.rmtree(get_data_directory(cluster, name))
    if copy:
        subprocess.run(["cp", "-aT", copy, get_data_directory(cluster, name)], check=True)


@contextmanager
def clone_replica(cluster: LocalCluster, name: str) -> Iterator[None]:
    """Run a second replica in the slot of `name`, from a copy of its disk."""
    config_path = cluster.layout.get_config_file(Node(name, "replica"))
    clone_path = config_path.with_name("clone.toml")
    with reserve_addresses(2) as (store_address, aggregator_address):
        config = replace(
            read_config(config_path, ReplicaConfig),
            volume=copy_disk(cluster, name).name,
            store_listen_address=store_address,
            aggregator_listen_addresses=[aggregator_address],
        )
        write_config(clone_path, config)
        command = [sys.executable, "-m", "fedanswer", "replica", "run", "--config", clone_path]
        with (
            clone_path.with_suffix(".log").open("ab") as log,
            subprocess.Popen(command, stderr=log) as clone,
        ):
            try:
                yield
            finally:
                clone.terminate()


@contextmanager
def partition_replica(cluster: LocalCluster, name: str) -> Iterator[None]:
    """Drop the packets that `name` sends, and those for its ports. Needs a private namespace."""
    node = cluster.get_node(name)
    user_ids = ",".join(str(psutil.Process(pid).uids().real) for pid in node.pids)
    ports = ",".join(str(parse_address(address)[1]) for address in node.addresses)
    # Packets are dropped on input, because a sender notices a drop on output.
    rules = f"""table inet partition {{
        chain output {{
            type filter hook output priority 0
            meta skuid {{ {user_ids} }} meta mark set 1
        }}
        chain input {{
            type filter hook input priority 0
            meta mark 1 drop
            tcp dport {{ {ports} }} drop
        }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)


@contextmanager
def mount_small_disk(cluster: LocalCluster, name: str) -> Iterator[None]:
    """Restart `name` on a file system of SMALL_DISK_SIZE. Needs a private mount namespace."""
    directory = get_data_directory(cluster, name)
    cluster.stop_node(name)
    copy = copy_disk(cluster, name)
    options = f"size={SMALL_DISK_SIZE},mode=700"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
    try:
        subprocess.run(["cp", "-aT", copy, directory], check=True)
        cluster.start_node(name)
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@contextmanager
def fill_disks(cluster: LocalCluster, *names: str) -> Iterator[None]:
    """Use up the file systems that `mount_small_disk` gave to `names`."""
    paths = [get_data_directory(cluster, name) / "filler" for name in names]
    try:
        for path in paths:
            if not path.parent.is_mount():
                raise ValueError(f"{path.parent} is not a file system of its own")
            try:
                with path.open("wb", buffering=0) as file:
                    while True:
                        file.write(bytes(2**20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        yield
    finally:
        for path in paths:
            path.unlink(missing_ok=True)
