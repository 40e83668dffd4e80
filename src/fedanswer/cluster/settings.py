"""What a cluster consists of, and where its files are."""

from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedanswer.common.protocol.document import Disclosure
from fedanswer.member.governance.changes import compute_default_quorum
from fedanswer.platform.attester import DEFAULT_LIFETIME_S
from fedanswer.platform.config import (
    DEFAULT_ARCHIVE_AFTER_S,
    ArchiveDelay,
    EvidenceLifetime,
    QuoteLatency,
)

Role = Literal["platform", "replica", "coordinator", "silo", "standby", "gateway"]
STANDBY_SUFFIX = "-standby"


class ClusterSettings(msgspec.Struct, frozen=True, kw_only=True):
    """`quorum=None` is two thirds of the silos. Any other None is the silos' own default."""

    replica_count: Annotated[int, msgspec.Meta(ge=1, le=15)] = 3
    spare_replica_count: Annotated[int, msgspec.Meta(ge=0, le=15)] = 0
    aggregator_replica_count: Annotated[int, msgspec.Meta(ge=0, le=64)] = 0  # Without a store.
    # Per replica. None is as many as the roster needs.
    aggregator_count: Annotated[int, msgspec.Meta(ge=1, le=32)] | None = None
    coordinator_count: Annotated[int, msgspec.Meta(ge=1, le=32)] = 2
    quorum: Annotated[int, msgspec.Meta(ge=1)] | None = None
    daily_limit: Annotated[int, msgspec.Meta(ge=0)] | None = None
    sar: Disclosure | None = None  # None excludes SARs from a new cluster, and changes no other.
    quote_latency_ms: QuoteLatency = 0
    evidence_lifetime_s: EvidenceLifetime = DEFAULT_LIFETIME_S
    population: Annotated[int, msgspec.Meta(ge=1)] | None = None  # `up` estimates a missing one.
    document_counts: dict[str, int] = {}  # Of the first policy. `up` estimates them if empty.
    word_vectors: bool = True  # If their model can be read.
    word_vector_directory: str | None = None
    gateway: bool = True
    standby: bool = False  # A second process for each silo.
    archives: list[str] = []
    archive_after_s: ArchiveDelay = DEFAULT_ARCHIVE_AFTER_S


class Topology(msgspec.Struct, frozen=True, kw_only=True):
    """The nodes of a cluster. Addresses are HOST:PORT, and enclaves' are listed by machine.

    The last `spare_replica_count` machines with a store are spares. Those without one follow.
    """

    format_version: Literal[1] = 1
    settings: ClusterSettings
    silo_names: list[str]
    store_addresses: list[str]
    aggregator_addresses: list[list[str]]
    coordinator_addresses: list[str]
    gateway_address: str | None = None
    desk_addresses: dict[str, str] = {}  # By silo.
    replication_addresses: dict[str, str] = {}  # By silo or standby.
    word_vector_digest: str | None = None

    @property
    def quorum(self) -> int:
        return self.settings.quorum or compute_default_quorum(len(self.silo_names))

    @property
    def coordinator_urls(self) -> list[str]:
        return [f"http://{address}" for address in self.coordinator_addresses]

    def list_nodes(self) -> list["Node"]:
        replicas = []
        for index, aggregators in enumerate(self.aggregator_addresses):
            stores = self.store_addresses[index : index + 1]
            addresses = (*stores, *aggregators)
            replicas.append(Node(f"replica-{index}", "replica", addresses, bool(stores)))
        coordinators = enumerate(self.coordinator_addresses)
        return [
            *(replica.platform for replica in replicas),
            *replicas,
            *(Node(f"coordinator-{index}", "coordinator", (each,)) for index, each in coordinators),
            *(Node(name, "silo") for name in self.silo_names),
            *(
                Node(n + STANDBY_SUFFIX, "standby")
                for n in self.silo_names
                if self.settings.standby
            ),
            *(
                [Node("gateway", "gateway", (self.gateway_address,))]
                if self.gateway_address
                else []
            ),
        ]


@dataclass(frozen=True)
class Node:
    """A unit that starts and stops. If a replica `has_store`, that has its first address."""

    name: str
    role: Role
    addresses: tuple[str, ...] = ()
    has_store: bool = True

    @property
    def platform(self) -> "Node":
        """The platform that runs this replica."""
        return Node(self.name.replace("replica", "platform"), "platform")

    @property
    def member(self) -> str:
        """The member of this silo or standby."""
        return self.name.removesuffix(STANDBY_SUFFIX) if self.role == "standby" else self.name


class Layout:
    """The paths in a cluster's directory. Configuration files refer to them relatively."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.topology_file = directory / "cluster.json"
        self.policy_file = directory / "policy.json"
        self.corpus_file = directory / "corpus.json"
        self.run_directory = directory / "run"  # Derived files, which `cluster down` deletes.
        self.image_file = self.run_directory / "enclave.zip"
        self.image_directory = self.run_directory / "images"
        self.volume_directory = directory / "data"

    def get_config_file(self, node: Node) -> Path:
        group = "members" if node.role in ("silo", "standby") else "nodes"
        return self.directory / group / node.member / f"{node.role}.toml"

    def get_profile_file(self, silo: str) -> Path:
        return self.directory / "members" / silo / "profile.toml"

    def get_desk_profile_file(self, silo: str) -> Path:
        return self.get_profile_file(silo).with_name("desk.toml")

    def get_socket_file(self, platform: Node) -> Path:
        return self.run_directory / f"{platform.name}.sock"

    def get_data_directory(self, node: Node) -> Path:
        return self.volume_directory / node.name

    def get_log_file(self, node: Node) -> Path:
        return self.directory / "logs" / f"{node.name}.log"
