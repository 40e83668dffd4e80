"""Ask every node of a cluster for its state."""

import asyncio
import http.client
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field
from itertools import permutations
from typing import Literal

import msgspec

from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.settings import Layout, Node, Role, Topology
from fedanswer.cluster.slots import find_idle_replicas
from fedanswer.common.config import read_config
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.common.replication.messages import CONSENT_CAUSE
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.standby.client import fetch_pair_status
from fedanswer.member.silo.standby.messages import Role as PairRole
from fedanswer.platform.connection import is_platform_listening

PROBE_TIMEOUT_S = 5
MAX_LISTED_NAMES = 10

State = Literal["stopped", "paused", "starting", "recovering", "connecting", "ready"]


class NodeStatus(msgspec.Struct):
    """`is_blocked` means that a recovering node waits for stopped peers or an administrator."""

    name: str
    role: Role | Literal["spare", "replaced"]
    state: State
    pids: list[int]
    data_directory: str
    log_file: str
    addresses: list[str]
    waiting_for: str
    is_blocked: bool


class ClusterStatus(msgspec.Struct, frozen=True):
    """`ready` means that every node is, but for replaced ones."""

    ready: bool
    nodes: list[NodeStatus]


@dataclass
class _Report:
    """What one node says about itself."""

    state: State
    waiting_for: str = ""
    is_blocked: bool = False
    # A replica's ready enclaves, or those that a silo or a coordinator can use.
    enclave_addresses: set[str] = field(default_factory=set)
    unconnected_silos: set[str] = field(default_factory=set)
    lacks_ledger: bool = False  # Such a silo releases no key share, like a stopped one.
    pid: int = 0  # Of the silo that responded.
    pair_role: PairRole | None = None
    is_stale: bool = False  # It cannot take over.


def fetch_cluster_status(
    layout: Layout, topology: Topology, skipped_silos: Collection[str] = ()
) -> ClusterStatus:
    """A running silo of `skipped_silos` is not asked, and is reported as `starting`."""
    supervisor, idle_roles = Supervisor(layout), find_idle_replicas(layout, topology)

    def fetch_report(node: Node) -> _Report:
        if (state := supervisor.get_state(node)) != "running":
            return _Report(state)
        if idle_roles.get(node) == "spare":
            return _Report("ready")
        if node.name in skipped_silos:
            return _Report("starting")
        try:
            if address := topology.replication_addresses.get(node.name):
                return _probe_pair_node(layout, node, address, supervisor.get_pids(node))
            return _probe_node(layout, node)
        except (FedanswerError, OSError, http.client.HTTPException):
            return _Report("starting")

    nodes = topology.list_nodes()
    with ThreadPoolExecutor(16) as executor:
        reports = dict(zip(nodes, executor.map(fetch_report, nodes), strict=True))
    standbys = _find_standbys(reports)
    serving = {
        Node(node.member, "silo") if node.role == "standby" else node: report
        for node, report in reports.items()
        if node not in standbys
    }
    _mark_connecting_nodes(serving)
    _mark_blocked_nodes({n: each for n, each in serving.items() if n not in idle_roles}, topology)
    for node in standbys:  # The stopped peers that block a silo block its standby too.
        is_waiting = reports[node].state == "recovering"
        reports[node].is_blocked |= is_waiting and serving[Node(node.member, "silo")].is_blocked
    roles = {node: "silo" for node in nodes if node.role == "standby"}
    roles |= dict.fromkeys(standbys, "standby") | idle_roles
    statuses = [
        NodeStatus(
            name=node.name,
            role=roles.get(node, node.role),  # type: ignore[arg-type]
            state=report.state,
            pids=supervisor.get_pids(node),
            data_directory=str(layout.get_data_directory(node)),
            log_file=str(layout.get_log_file(node)),
            addresses=list(node.addresses),
            waiting_for=report.waiting_for,
            is_blocked=report.is_blocked,
        )
        for node, report in reports.items()
    ]
    is_ready = all(each.state == "ready" or each.role == "replaced" for each in statuses)
    return ClusterStatus(is_ready, statuses)


def _probe_pair_node(layout: Layout, node: Node, address: str, pids: list[int]) -> _Report:
    status = fetch_pair_status(read_config(layout.get_config_file(node), SiloConfig), address)
    if not status:
        return _Report("starting")
    if status.role != "passive":
        report = _probe_node(layout, Node(node.member, "silo"))
        report.pair_role = status.role
        return report if report.pid in pids else _Report("starting")  # They share the socket.
    if status.is_stale:
        need = "its peer, which has later writes, or `fedanswer silo switch-over --force`"
        return _Report("recovering", need, pair_role="passive", is_stale=True)
    if status.problem:
        return _Report("recovering", "catch-up from its peer", pair_role="passive")
    return _Report("ready", pair_role="passive")


def _find_standbys(reports: dict[Node, _Report]) -> set[Node]:
    """Return the node of each pair that does not serve. It is blocked if its peer cannot send."""

    standbys = set()
    for standby in (node for node in reports if node.role == "standby"):
        silo = Node(standby.member, "silo")
        if reports[standby].pair_role in ("starting", "active"):
            silo, standby = standby, silo
        standbys.add(standby)
        for own, peer in permutations((reports[silo], reports[standby])):
            is_peer_idle = peer.state in ("stopped", "paused") and not peer.pair_role
            own.is_blocked |= own.is_stale and (is_peer_idle or peer.is_stale)
    return standbys


def _probe_node(layout: Layout, node: Node) -> _Report:
    if node.role == "replica":
        return _probe_replica(node)
    if node.role == "silo":
        silo = SiloAdmin.from_config(layout.get_config_file(node), PROBE_TIMEOUT_S).get_status()
        addresses = {link.address for link in silo.links if not link.error}
        state: State = "starting" if silo.state == "stopping" else silo.state
        is_blocked = silo.awaits_import or bool(
            silo.missing_imports or silo.ledger_error or silo.is_disk_full
        )
        return _Report(
            state,
            silo.waiting_for,
            is_blocked,
            addresses,
            lacks_ledger=bool(silo.ledger_error),
            pid=silo.pid,
        )
    if node.role == "coordinator":
        coordinator = CoordinatorApi([f"http://{node.addresses[0]}"])
        directory = coordinator.fetch_directory(policy_version=2**31, timeout_s=PROBE_TIMEOUT_S)
        entries = directory.aggregators + directory.stores
        addresses = {entry.address for entry in entries if entry.state == "ready"}
        return _Report("ready", enclave_addresses=addresses)
    if node.role == "gateway":
        connection = http.client.HTTPConnection(node.addresses[0], timeout=PROBE_TIMEOUT_S)
        with closing(connection):
            connection.request("GET", "/health")
            return _Report("ready" if connection.getresponse().status == 200 else "starting")
    return _Report("ready" if is_platform_listening(layout.get_socket_file(node)) else "starting")


def _probe_replica(node: Node) -> _Report:
    report = _Report("ready")
    for address in reversed(node.addresses):  # The store is last, so its reason takes precedence.
        enclave = asyncio.run(fetch_enclave_status(address, PROBE_TIMEOUT_S))
        if enclave.state == "ready":
            report.enclave_addresses.add(address)
            report.waiting_for = enclave.waiting_for or report.waiting_for  # Such as disk space.
            connected = enclave.silo_metrics.get("silo_connected", {})
            report.unconnected_silos |= {silo for silo, value in connected.items() if not value}
        elif enclave.state == "recovering":
            report.state, report.waiting_for = "recovering", enclave.waiting_for
        else:
            return _Report("starting")
    return report


def _mark_connecting_nodes(reports: dict[Node, _Report]) -> None:
    """A silo or a coordinator is ready only once it can use every ready enclave."""
    replicas = [report for node, report in reports.items() if node.role == "replica"]
    for node, report in reports.items():
        if node.role in ("silo", "coordinator") and report.state == "ready":
            for replica in replicas:
                missing_addresses = replica.enclave_addresses - report.enclave_addresses
                if missing_addresses or node.name in replica.unconnected_silos:
                    report.state, report.waiting_for = "connecting", "a link to every ready enclave"


def _mark_blocked_nodes(reports: dict[Node, _Report], topology: Topology) -> None:
    """Name the stopped peers without which a recovering node cannot become ready."""
    stopped = [node for node, report in reports.items() if report.state in ("stopped", "paused")]
    replicas = [report for node, report in reports.items() if node.role == "replica"]
    stores = set(topology.store_addresses)
    ready_stores = stores & {each for replica in replicas for each in replica.enclave_addresses}
    stopped_silos = [node.name for node in stopped if node.role == "silo"]
    stopped_silos += [node.name for node, report in reports.items() if report.lacks_ledger]
    silo_count = len(topology.silo_names)
    lacks_consent = any(CONSENT_CAUSE in replica.waiting_for for replica in replicas)
    for node, report in reports.items():
        names = []
        if len(ready_stores) <= (len(stores) - topology.settings.spare_replica_count) // 2:
            names = [peer.name for peer in stopped if peer.role == "replica" and peer.has_store]
            report.is_blocked |= lacks_consent and report.state == "recovering"
        elif node.role == "replica" and (node.addresses[0] in ready_stores or not node.has_store):
            share_count = silo_count // 2 + 1 if "storage key" in report.waiting_for else 0
            if silo_count - len(stopped_silos) < max(topology.quorum, share_count):
                names = stopped_silos
        if names and report.state == "recovering":
            suffix = ", ..." if len(names) > MAX_LISTED_NAMES else ""
            report.waiting_for += f" (stopped: {', '.join(names[:MAX_LISTED_NAMES])}{suffix})"
            report.is_blocked = True
