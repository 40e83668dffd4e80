"""A whole consortium on this machine, with every node in its own process."""

import os
import shutil
import signal
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import ExitStack, closing
from itertools import islice
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from fedanswer.cluster import corpus as corpora
from fedanswer.cluster.fork_server import ForkServer
from fedanswer.cluster.planning import check_settings, plan_topology
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.provisioning import (
    create_storage_key,
    has_exposed_key,
    initialize_new_archives,
    provision_cluster,
    rotate_exposed_key,
    write_standby_config,
)
from fedanswer.cluster.settings import ClusterSettings, Layout, Node, Role, Topology
from fedanswer.cluster.slots import find_idle_replicas
from fedanswer.cluster.status import ClusterStatus, NodeStatus, fetch_cluster_status
from fedanswer.common.config import read_json, write_json
from fedanswer.common.directories import lock_directory
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.gateway.config import get_console_url
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import load_word_table
from fedanswer.platform.builder import build_image
from fedanswer.platform.image import measure_archive

START_TIMEOUT_S = 300  # Without any node becoming ready.
SETTLE_TIMEOUT_S = 20
POLL_INTERVAL_S = 0.1
LOG_TAIL_BYTES = 1500

# Silos stop before the stores, to which they append their exact release counts.
_STOP_ORDER: tuple[tuple[Role, ...], ...] = (
    ("gateway", "silo", "standby"),
    ("coordinator", "replica", "platform"),
)


class LocalCluster:
    """The cluster in `directory`. Its processes outlive this object, unless it is a context.

    Every method blocks, and raises FedanswerError on failure.
    """

    def __init__(self, directory: str | Path, report: corpora.Reporter = lambda _: None) -> None:
        """`report` receives progress messages and rejected rows."""
        self.directory = Path(directory).resolve()
        self.layout = Layout(self.directory)
        self._supervisor = Supervisor(self.layout)
        self._report = report

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self.exists:
            self.down()

    @property
    def exists(self) -> bool:
        return self.layout.topology_file.exists()

    @property
    def topology(self) -> Topology:
        if not self.exists:
            message = f"{self.directory} holds no cluster; create one with `fedanswer cluster up`"
            raise UsageError("cluster_not_found", message)
        return read_json(self.layout.topology_file, Topology)

    @property
    def silo_names(self) -> list[str]:
        return self.topology.silo_names

    def get_profile_path(self, silo: str) -> Path:
        return self.layout.get_profile_file(silo)

    def get_silo_config_path(self, silo: str) -> Path:
        return self.layout.get_config_file(Node(silo, "silo"))

    def get_console_url(self) -> str:
        """Return the gateway's address, which includes its sign-in token."""
        return get_console_url(self.layout.get_config_file(self._find_node("gateway")))

    def get_status(self) -> ClusterStatus:
        return fetch_cluster_status(self.layout, self.topology)

    def get_node(self, name: str) -> NodeStatus:
        self._find_node(name)
        return next(node for node in self.get_status().nodes if node.name == name)

    def up(
        self,
        corpus: Path | None = None,
        settings: ClusterSettings | None = None,
        image_file: Path | None = None,
        given_settings: Collection[str] = (),
    ) -> None:
        """Create or reopen the cluster, import `corpus`, and return when the cluster answers.

        The defaults are the saved settings, an image of the installed code and, for a new cluster,
        the demo corpus. A failure stops the nodes, unless the cluster was already running.
        """
        silo_names = list(corpora.list_sources(corpus)) if corpus else []
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with lock_directory(self.directory), ExitStack() as stack:
            previous = self.topology if self.exists else None
            settings = settings or (previous.settings if previous else ClusterSettings())
            if previous is None:
                self._check_directory_is_unused()
                corpus = corpus or self._generate_corpus()
                silo_names = list(corpora.list_sources(corpus))
                counts = settings.document_counts or corpora.estimate_document_counts(corpus)
                settings = replace(settings, document_counts=counts)
            check_settings(settings, silo_names, previous)
            if settings.population is None and not self._is_running():
                population = corpora.estimate_population(self.layout, corpus)
                settings = replace(settings, population=population)
            was_running = previous is not None and self._is_running()
            if was_running:  # A mistyped archive must not stop the nodes.
                initialize_new_archives(self.layout, settings.archives)
            fork_server = stack.enter_context(closing(ForkServer(self.layout)))
            try:
                measurement = self._install_image(image_file, settings)
                if previous and self._is_running():
                    topology = previous
                else:
                    topology = stack.enter_context(plan_topology(settings, silo_names, previous))
                    digest = self._prepare_word_vectors(settings)
                    topology = replace(topology, word_vector_digest=digest)
                corpus = self._record_pending_corpus(corpus)
                write_json(self.layout.topology_file, previous or topology)
                provision_cluster(self.layout, topology, measurement, previous, given_settings)
                write_json(self.layout.topology_file, topology)
                self._start_all_nodes(fork_server)
                refusals = (
                    corpora.import_corpus(self.layout, corpus, self._report) if corpus else []
                )
                self._wait_until_settled()
            except BaseException:
                if self.exists and not was_running:
                    self._stop_all_nodes()
                    self._delete_images()
                raise
        if refusals:  # The nodes keep running, because the remedy needs them.
            raise refusals[0]

    def down(self) -> None:
        """Stop every node gracefully. All data is kept."""
        self._stop_all_nodes()
        self._delete_images()

    def start_node(self, name: str) -> None:
        """Return when `name` serves, or waits for stopped peers or a missing import."""
        node = self._find_node(name)
        if node.role == "replica":
            if find_idle_replicas(self.layout, self.topology).get(node) == "replaced":
                raise UsageError("invalid_argument", f"A spare has taken the slot of node={name!r}")
            with lock_directory(self.directory):
                if not self.layout.image_file.exists():
                    measurement = build_image(self.layout.image_file)
                    provision_cluster(self.layout, self.topology, measurement, self.topology)
            if self._supervisor.get_state(node.platform) != "running":
                self._start_nodes([node.platform])
        elif node.role == "standby":
            write_standby_config(self.layout, node)
        self._start_nodes([node])
        self._wait_until_settled()

    def stop_node(self, name: str) -> None:
        self._supervisor.stop_nodes([self._find_node(name)])

    def signal_node(self, name: str, signal_number: int) -> None:
        self._supervisor.signal_node(self._find_node(name), signal_number)

    def kill_node(self, name: str) -> None:
        """Crash `name` with SIGKILL, and return when its processes are gone."""
        self.signal_node(name, signal.SIGKILL)
        self.stop_node(name)

    def _prepare_word_vectors(self, settings: ClusterSettings) -> str | None:
        """Return the digest that the policy pins, once the silos' table of it is cached."""
        if not settings.word_vectors:
            return None
        directory = settings.word_vector_directory
        try:
            load_word_table(HUB_DIGEST, Path(directory) if directory else None)
        except FedanswerError as error:
            if directory or error.code != "word_vectors_unavailable":
                raise
            self._report(f"{error.message}\nStarting without them, so words match only exactly.")
            return None
        return HUB_DIGEST

    def _find_node(self, name: str) -> Node:
        for node in self.topology.list_nodes():
            if node.name == name:
                return node
        raise UsageError("unknown_node", f"node={name!r} is not in `fedanswer cluster status`")

    def _list_nodes(self, *roles: Role) -> list[Node]:
        return [node for node in self.topology.list_nodes() if node.role in roles]

    def _is_running(self) -> bool:
        return self.exists and any(map(self._supervisor.get_pids, self.topology.list_nodes()))

    def _check_directory_is_unused(self) -> None:
        for name in ("members", "nodes", "policy.json"):
            if (self.directory / name).exists():
                message = f"{self.directory} holds {name!r} but no cluster; choose a new directory"
                raise UsageError("directory_in_use", message)

    def _generate_corpus(self) -> Path:
        from fedanswer.workload.demo import write_demo_corpus  # Slow to import, and rarely needed.

        corpus = self.directory / "demo-corpus"
        corpus.mkdir(exist_ok=True)
        write_demo_corpus(corpus)
        return corpus

    def _record_pending_corpus(self, corpus: Path | None) -> Path | None:
        """Return the corpus to import: `corpus`, or else one whose import was interrupted."""
        record = corpora.read_corpus_record(self.layout)
        if corpus:
            record.pending_path = os.fsencode(corpus.absolute())
            write_json(self.layout.corpus_file, record)
        return Path(os.fsdecode(record.pending_path)) if record.pending_path else None

    def _install_image(self, image_file: Path | None, settings: ClusterSettings) -> str:
        """Return the new measurement, after stopping nodes that run other code or settings."""
        self.layout.run_directory.mkdir(exist_ok=True)
        new_file = self.layout.image_file.with_suffix(".new")
        if image_file:
            shutil.copyfile(image_file, new_file)
        else:
            self._report("Building the enclave image.")
            build_image(new_file)
        measurement = _measure_image_file(new_file)
        if self._is_running() and (
            settings != self.topology.settings
            or not self.layout.image_file.exists()
            or measurement != _measure_image_file(self.layout.image_file)
        ):
            self._stop_all_nodes()
        new_file.replace(self.layout.image_file)
        return measurement

    def _delete_images(self) -> None:
        self.layout.image_file.unlink(missing_ok=True)
        shutil.rmtree(self.layout.image_directory, ignore_errors=True)

    def _stop_all_nodes(self) -> None:
        if self.topology.settings.standby and self._is_running():  # A passive one would take over.
            names = {node.name for node in self.get_status().nodes if node.role == "standby"}
            self._supervisor.stop_nodes(list(map(self._find_node, names)))
        for roles in _STOP_ORDER:
            self._supervisor.stop_nodes(self._list_nodes(*roles))

    def _start_all_nodes(self, fork_server: ForkServer) -> None:
        roster = PolicyChain.read(self.layout.policy_file).current.members_by_name
        silos = [node for node in self._list_nodes("silo") if node.name in roster]
        idle_roles = find_idle_replicas(self.layout, self.topology)
        replicas = [
            each for each in self._list_nodes("replica") if idle_roles.get(each) != "replaced"
        ]
        self._report(f"Starting {len(replicas)} attested replicas and {len(silos)} silos.")
        self._start_nodes(self._list_nodes("platform"))
        operator_nodes = replicas + self._list_nodes("coordinator")
        self._start_nodes(operator_nodes, lambda status: status.state != "starting")
        _retry_while_unavailable(lambda: create_storage_key(self.layout, self.topology))
        standbys = [node for node in self._list_nodes("standby") if node.member in roster]
        if standbys:  # Either process of a pair may be the one that can take over.
            self._start_nodes(silos, lambda node: node.state != "starting", fork_server)
            self._start_nodes(standbys)
        self._start_nodes(self._list_nodes("gateway") + silos, fork_server=fork_server)
        self._start_nodes(operator_nodes)
        if has_exposed_key(self.layout):
            _retry_while_unavailable(lambda: rotate_exposed_key(self.layout, self.topology))
            self._start_nodes(replicas)

    def _start_nodes(
        self,
        nodes: Sequence[Node],
        is_started: Callable[[NodeStatus], bool] | None = None,
        fork_server: ForkServer | None = None,
    ) -> None:
        """Start a few `nodes` per CPU at a time, so that no handshake times out in the backlog."""
        is_started = is_started or (lambda node: node.state == "connecting" or _is_settled(node))
        window = 4 * len(os.sched_getaffinity(0))
        queue, pending = iter(nodes), set[str]()
        silo_names = set(self.silo_names)
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while True:
            for node in islice(queue, window - len(pending)):
                self._supervisor.start_node(node, fork_server)
                pending.add(node.name)
            if not pending:
                return
            # A replica's status depends on the silos', but no silo's depends on another's.
            skipped_silos = silo_names - pending if pending <= silo_names else ()
            for status in self._poll_nodes(skipped_silos):
                if status.name not in pending:
                    continue
                if status.state == "stopped" or time.monotonic() > deadline_s:
                    raise _describe_failure(status)
                if is_started(status):
                    pending.remove(status.name)
                    deadline_s = time.monotonic() + START_TIMEOUT_S

    def _wait_until_settled(self) -> None:
        """Give the other nodes time to reconnect. One that vetoes the code never does."""
        deadline_s = time.monotonic() + SETTLE_TIMEOUT_S
        nodes = self.get_status().nodes
        while not all(map(_is_settled, nodes)) and time.monotonic() < deadline_s:
            nodes = self._poll_nodes()

    def _poll_nodes(self, skipped_silos: Collection[str] = ()) -> list[NodeStatus]:
        time.sleep(POLL_INTERVAL_S * (1 + (len(self.silo_names) - len(skipped_silos)) / 100))
        return fetch_cluster_status(self.layout, self.topology, skipped_silos).nodes


def _is_settled(node: NodeStatus) -> bool:
    return node.is_blocked or node.state in ("ready", "stopped", "paused")


def _describe_failure(node: NodeStatus) -> FedanswerError:
    log_tail = Path(node.log_file).read_bytes()[-LOG_TAIL_BYTES:].decode(errors="replace")
    waiting_for = f", waiting for {node.waiting_for}" if node.waiting_for else ""
    return FedanswerError(
        "start_failed",
        f"node={node.name!r} is {node.state}{waiting_for}. {node.log_file} ends with:\n{log_tail}",
    )


def _measure_image_file(image_file: Path) -> str:
    with image_file.open("rb") as file:
        return measure_archive(file)


def _retry_while_unavailable(operation: Callable[[], None]) -> None:
    deadline_s = time.monotonic() + SETTLE_TIMEOUT_S
    while True:
        try:
            return operation()
        except FedanswerError as error:
            if error.code != "unavailable" or time.monotonic() > deadline_s:
                raise
        time.sleep(POLL_INTERVAL_S)
