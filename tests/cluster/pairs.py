"""A pair on two simulated machines, and a load whose record is checked against the promises."""

import asyncio
import math
import os
import shutil
import signal
import sqlite3
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from fnmatch import fnmatch
from functools import partial
from itertools import count
from pathlib import Path
from unittest.mock import patch

import msgspec

from fedanswer import Client, SiloAdmin
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.settings import Node
from fedanswer.common.config import parse_address, read_config, write_file
from fedanswer.common.errors import FedanswerError
from fedanswer.member.silo.admin.release_report import report_releases
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.record_log import locate_records
from fedanswer.member.silo.standby.client import fetch_pair_status, switch_over
from fedanswer.member.silo.trust import TrustDirectory
from tests.support import wait_until

MEMBER = "birch"
NODES = Node(MEMBER, "silo"), Node(f"{MEMBER}-standby", "standby")
SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}
INJECTED_FAULTS = "EIO", "ENOSPC", "trust_EIO", "hung_disk", "hung_loop"
INJECTED_FAULTS += "hung_search", "failed_search"
# After each, the standby takes over. The process outlives a `moved_disk`, but not a `lost_disk`.
PRIMARY_FAULTS = *SIGNALS, "isolation", "uplink", "lost_disk", "moved_disk", *INJECTED_FAULTS
PRIMARY_FAULTS += ("no_aggregator",)
# The files that a standby does not receive. Every other one must become equal on both machines.
LOCAL_FILES = {
    "trust/release-copy/*": "Each machine copies its own logs.",
    "trust/verified-policies": "A cache.",
    "trust/fence.json": "Only a silo without a peer writes it.",
    "data/ticket.json": "It describes this disk.",
    "data/releases/oldest-name": "It tells which files were archived from this disk.",
    "data/last-backup-parent": "A path of this machine.",
    "data/ledger/head/*": "A takeover reads the head from the stores.",
    "data/documents/catalog.sqlite-wal": "The standby's catalog includes its commits.",
}


def format_account(index):
    return f"7731-0045-{9000 + index}"


def create_document(index):
    return {"id": f"D-{index}", "text": f"Account {format_account(index)} got a wire."}


CORPUS = {"alder": [create_document(0)], MEMBER: [create_document(0)]}
SETTINGS = {"standby": True, "word_vectors": False, "quorum": 1, "daily_limit": 10**6}


def read_catalog(path):
    with tempfile.TemporaryDirectory() as directory:  # The active process locks its file.
        for source in path.parent.glob(f"{path.name}*"):
            shutil.copy(source, directory)
        with closing(sqlite3.connect(Path(directory, path.name))) as connection:
            return sorted(connection.iterdump())


def read_machine(config):
    """Return the content of each file of trust/ and data/ that is not in LOCAL_FILES."""
    contents = {}
    for prefix, directory in (("trust", config.trust_directory), ("data", config.data_directory)):
        for path in directory.rglob("*"):
            name = f"{prefix}/{path.relative_to(directory)}"
            if path.is_dir() or any(fnmatch(name, pattern) for pattern in LOCAL_FILES):
                continue
            with suppress(FileNotFoundError, sqlite3.DatabaseError):
                if path.suffix == ".sqlite":
                    contents[name] = read_catalog(path)
                elif path.name == "controls.json":
                    contents[name] = TrustDirectory(directory).read_controls().copy_for_standby()
                elif path.suffix == ".records":
                    contents[name] = list(locate_records(path.read_bytes())) or None
                else:
                    contents[name] = path.read_bytes()
    return contents


class Network:
    """Relays TCP connections on loopback. A link in `cut_links` silently passes nothing.

    An element is a name, or a name and one target.
    """

    def __init__(self, is_recording=True):
        self.cut_links = set()
        self._is_recording = is_recording
        self.pair_traffic = bytearray()
        self._loop = asyncio.new_event_loop()
        self._servers = []
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def add_link(self, name, target=None):
        """Return the link's address. Without a `target`, it is a CONNECT proxy."""
        start = asyncio.start_server(partial(self._relay_connection, name, target), "127.0.0.1", 0)
        self._servers.append(asyncio.run_coroutine_threadsafe(start, self._loop).result())
        return f"127.0.0.1:{self._servers[-1].sockets[0].getsockname()[1]}"

    def close(self):
        async def end_tasks():
            for server in self._servers:
                server.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(end_tasks(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _relay_connection(self, name, target, reader, writer):
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            head = b""
            if not target:
                method, url, _ = (head := await reader.readuntil(b"\r\n\r\n")).split(None, 2)
                target = url.decode().removeprefix("http://").partition("/")[0]
                if method == b"CONNECT":
                    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
                head = (
                    b"" if method == b"CONNECT" else head.replace(f"http://{target}".encode(), b"")
                )
            await self._wait_for_link(name, target)
            other_reader, other_writer = await asyncio.open_connection(*parse_address(target))
            other_writer.write(head)
            await asyncio.gather(
                self._copy_stream(name, target, reader, other_writer),
                self._copy_stream(name, target, other_reader, writer),
            )

    async def _wait_for_link(self, name, target):
        while name in self.cut_links or (name, target) in self.cut_links:
            await asyncio.sleep(0.05)

    async def _copy_stream(self, name, target, reader, writer):
        with closing(writer), suppress(OSError):
            data = True
            while data:
                data = await reader.read(2**18)
                await self._wait_for_link(name, target)
                self.pair_traffic += data if name == "pair" and self._is_recording else b""
                writer.write(data)
                await writer.drain()


class SeparatePair:
    """Gives MEMBER's two processes their own admin sockets and links."""

    def __init__(self, cluster, network):
        self.cluster, self._supervisor = cluster, Supervisor(cluster.layout)
        self._network = network
        for node in reversed(NODES):
            cluster.stop_node(node.name)
        self.config_files = list(map(cluster.layout.get_config_file, NODES))
        second = {"admin_socket": "2.sock"}
        for node, path, changes in zip(NODES, self.config_files, [{}, second], strict=True):
            fields = msgspec.toml.decode(path.read_text()) | changes
            fields["peer_address"] = network.add_link("pair", fields["peer_address"])
            fields["https_proxy"] = f"http://{network.add_link(node.name)}"
            path.write_bytes(msgspec.toml.encode(fields))
        self.configs = [read_config(path, SiloConfig) for path in self.config_files]
        for index in range(2):
            self.start_process(index)

    def start_process(self, index, environment=os.environ):
        """Resume the process, or start it with the PYTHONPATH of `environment`."""
        paths = str(Path(__file__).with_name("injection")), environment.get("PYTHONPATH")
        variables = {
            "PYTHONPATH": os.pathsep.join(filter(None, paths)),
            "INJECTED_FAULT_LINK": str(self.get_fault_link(index)),
            "INJECTED_DATA_DIRECTORY": str(self.configs[index].data_directory.resolve()),
            "INJECTED_TRUST_DIRECTORY": str(self.configs[index].trust_directory.resolve()),
        }
        with patch.dict(os.environ, {**environment, **variables}):
            self._supervisor.start_node(NODES[index])

    def start_fault(self, index, fault):
        name, config = NODES[index].name, self.configs[index]
        links = {"isolation": {name, "pair"}, "uplink": {name}, "partition": {"pair"}}
        if fault in links:
            self._network.cut_links |= links[fault]
        elif fault == "no_aggregator":
            links = SiloAdmin(config).get_status().links
            self._network.cut_links |= {(name, e.address) for e in links if e.role == "aggregator"}
        elif fault in INJECTED_FAULTS:
            self.get_fault_link(index).symlink_to(fault)
        elif fault in SIGNALS:
            self.cluster.signal_node(name, SIGNALS[fault])
        elif fault == "switch_over":
            switch_over(config)
        else:
            if fault == "lost_disk":
                self.cluster.kill_node(name)
                shutil.rmtree(config.get_release_copy_directory(), ignore_errors=True)
            config.data_directory.rename(config.data_directory.with_suffix(".moved"))

    def end_fault(self, index, fault):
        """Restart the process only if it has exited."""
        if fault in ("kill", "stop"):
            self.cluster.stop_node(NODES[index].name)
        self._network.cut_links.clear()
        self.get_fault_link(index).unlink(missing_ok=True)
        shutil.rmtree(self.configs[index].data_directory.with_suffix(".moved"), ignore_errors=True)
        self.start_process(index)

    def edit_config(self, index, **changes):
        """A value of None removes its key."""
        fields = msgspec.toml.decode((path := self.config_files[index]).read_text()) | changes
        write_file(path, msgspec.toml.encode({k: v for k, v in fields.items() if v is not None}))

    def list_unreplicated_files(self):
        """Return the active machine's files that are not local, and differ on the standby."""
        active = self.wait_for_sync()
        contents = [read_machine(self.configs[index]) for index in (active, 1 - active)]
        return sorted(
            name for name, content in contents[0].items() if content != contents[1].get(name)
        )

    def get_fault_link(self, index):
        return self.config_files[index].with_suffix(".fault")

    def get_status(self, index):
        return fetch_pair_status(self.configs[index], self.configs[index].replication_address)

    def get_role(self, index):
        return getattr(self.get_status(index), "role", None)

    def wait_for_sync(self):
        """Return the index of the active process."""

        def find_active():
            statuses = list(map(self.get_status, range(2)))
            roles = [status.role for status in statuses if status and not status.problem]
            return sorted(roles) == ["active", "passive"] and [roles.index("active")]

        return wait_until(find_active)[0]

    def run_command(self, function):
        """Call `function` with the SiloAdmin of each machine, until one succeeds."""

        def try_machines():
            for config in self.configs:
                if fetch_pair_status(config, config.replication_address):  # It is not paused.
                    with suppress(FedanswerError):
                        return [function(SiloAdmin(config))]
            return None

        return wait_until(try_machines)[0]


class Load:
    """Asks about the latest changes. Times are those of each write's start and acknowledgment."""

    def __init__(self, pair):
        self._pair, self._indexes, self._futures = pair, count(1), []
        self.imported_at_s = {0: 0.0}
        self.removal_times_s = {}
        self.answers = []  # The start, the end, the document's index, and the answer.

    @contextmanager
    def run_in_background(self):
        stop = threading.Event()
        with ThreadPoolExecutor() as executor:
            functions = self._write_documents, self._ask_forever
            self._futures = [executor.submit(function, stop) for function in functions]
            try:
                yield
            finally:
                stop.set()
        self._raise_thread_errors()

    def _raise_thread_errors(self):
        for future in self._futures:
            if future.done():
                future.result()

    def _wait_for_threads(self, predicate):
        wait_until(lambda: self._raise_thread_errors() or predicate())

    def wait_for_progress(self):
        """Return once further writes are acknowledged, and the member has answered since."""
        write_count = len(self.imported_at_s)
        self._wait_for_threads(lambda: len(self.imported_at_s) > write_count + 3)
        start_s = time.monotonic()
        self._wait_for_threads(
            lambda: any(s > start_s and MEMBER in a.contributed for s, *_, a in self.answers)
        )

    def check_record(self):
        """Check each answer, and then the active machine's documents and release log."""
        references = []
        for start_s, end_s, index, answer in self.answers:
            cited = [each.reference for each in answer.citations if each.silo == MEMBER]
            references += cited
            removal_start_s, removed_at_s = self.removal_times_s.get(index, (math.inf, math.inf))
            assert not (cited and removed_at_s < start_s), f"{index=} is cited after its removal"
            if MEMBER in answer.contributed and end_s < removal_start_s:
                assert cited, f"{index=} is missed after its import"
        expected_ids = {f"D-{index}" for index in self.imported_at_s.keys() - self.removal_times_s}
        config = self._pair.configs[self._pair.wait_for_sync()]
        assert set(SiloAdmin(config).list_documents()) == expected_ids
        logged = [each for row in report_releases(config, 0, math.inf) for each in row.references]
        assert references
        assert all(logged.count(each) >= references.count(each) for each in set(references))

    def _write_documents(self, stop):
        while not stop.wait(0.03):
            document = create_document(index := next(self._indexes))
            self._pair.run_command(partial(SiloAdmin.import_documents, documents=[document]))
            self.imported_at_s[index] = time.monotonic()
            if index % 3:
                remove = (
                    SiloAdmin.retract_documents if index % 3 == 1 else SiloAdmin.delete_documents
                )
                stop.wait(0.03)
                self.removal_times_s[index] = (start_s := time.monotonic()), math.inf
                self._pair.run_command(partial(remove, document_ids=[document["id"]]))
                self.removal_times_s[index] = start_s, time.monotonic()

    def _ask_forever(self, stop):
        with Client.from_profile(self._pair.cluster.get_profile_path("alder")) as client:
            for number in count():
                if stop.wait(0.01):
                    return
                index, start_s = max(len(self.imported_at_s) - 1 - number % 4, 0), time.monotonic()
                question = f"account {format_account(index)}"
                answer = client.ask(question, investigator="alice", wait_for_all=True)
                self.answers.append((start_s, time.monotonic(), index, answer))
