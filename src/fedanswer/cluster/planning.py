"""Turn settings and silo names into the topology of a local cluster."""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from re import fullmatch

import msgspec

from fedanswer.cluster.ports import reserve_addresses
from fedanswer.cluster.settings import STANDBY_SUFFIX, ClusterSettings, Topology
from fedanswer.common.config import parse_address
from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.policy import MAX_MEMBERS
from fedanswer.operator.archive.locations import check_locations

MAX_DESK_COUNT = 200  # Each takes a port of the cluster's block.

SILOS_PER_AGGREGATOR = 100  # With room for the national load when a replica fails.


def check_settings(
    settings: ClusterSettings, silo_names: list[str], previous: Topology | None
) -> None:
    """Raise UsageError unless a new cluster, or the `previous` one, can take these values."""
    try:
        msgspec.convert(msgspec.to_builtins(settings), ClusterSettings)
    except msgspec.ValidationError as error:
        raise UsageError("invalid_argument", str(error)) from None
    if settings.archives:
        check_locations(settings.archives)
    for name in silo_names:
        if fullmatch(r"gateway|(platform|replica|coordinator)-\d+", name):
            raise UsageError("invalid_silo_name", f"silo={name!r} is reserved; rename its file")
        if previous and name not in previous.silo_names:
            message = f"silo={name!r} is not in this cluster; use a new directory for a new roster"
            raise UsageError("unknown_silo", message)
    if previous and settings.document_counts not in ({}, previous.settings.document_counts):
        message = "document_counts of an existing cluster change by `fedanswer policy propose`"
        raise UsageError("invalid_argument", message)
    if not previous and (unknown_names := sorted(settings.document_counts.keys() - silo_names)):
        raise UsageError("unknown_silo", f"document_counts has unknown silos={unknown_names}")
    names = set(previous.silo_names if previous else silo_names)
    if settings.standby and (reserved := names & {name + STANDBY_SUFFIX for name in names}):
        raise UsageError("invalid_silo_name", f"silo={min(reserved)!r} is a standby's name")
    if previous and previous.settings.standby and not settings.standby:
        raise UsageError("invalid_argument", "The standbys of a cluster cannot be removed")
    silo_count = len(previous.silo_names if previous else silo_names)
    if silo_count > MAX_MEMBERS:
        message = f"silo_count={silo_count} exceeds {MAX_MEMBERS}; group files in subdirectories"
        raise UsageError("invalid_argument", message)
    if settings.quorum and settings.quorum > silo_count:
        message = f"quorum={settings.quorum} exceeds silo_count={silo_count}"
        raise UsageError("invalid_argument", message)
    if previous and settings.replica_count != previous.settings.replica_count:
        message = f"replica_count={previous.settings.replica_count} of a cluster cannot change"
        raise UsageError("invalid_argument", message)
    if previous and settings.spare_replica_count < previous.settings.spare_replica_count:
        message = f"spare_replica_count={previous.settings.spare_replica_count} cannot decrease"
        raise UsageError("invalid_argument", message)


@contextmanager
def plan_topology(
    settings: ClusterSettings, silo_names: list[str], previous: Topology | None
) -> Iterator[Topology]:
    """Yield a topology on reserved loopback ports, which are the `previous` ones if still free."""
    store_count = settings.replica_count + settings.spare_replica_count
    machine_count = store_count + settings.aggregator_replica_count
    running_count = machine_count - settings.spare_replica_count
    first_port = parse_address(previous.coordinator_addresses[0])[1] if previous else None
    silo_names = previous.silo_names if previous else silo_names
    aggregator_count = settings.aggregator_count or math.ceil(
        max(len(silo_names), 1) / SILOS_PER_AGGREGATOR / running_count
    )
    count = settings.coordinator_count + 1 + store_count + machine_count * aggregator_count
    desk_names = silo_names[:MAX_DESK_COUNT] if settings.gateway else []
    suffixes = ("", STANDBY_SUFFIX) if settings.standby else ()
    pair_names = [name + suffix for name in silo_names for suffix in suffixes]
    with reserve_addresses(
        count + len(desk_names) + len(pair_names), first_port
    ) as reserved_addresses:
        addresses = iter(reserved_addresses)
        yield Topology(
            settings=settings,
            silo_names=silo_names,
            coordinator_addresses=list(islice(addresses, settings.coordinator_count)),
            store_addresses=list(islice(addresses, store_count)),
            gateway_address=next(addresses) if settings.gateway else None,
            aggregator_addresses=[
                list(islice(addresses, aggregator_count)) for _ in range(machine_count)
            ],
            desk_addresses=dict(zip(desk_names, addresses, strict=False)),
            replication_addresses=dict(zip(pair_names, addresses, strict=False)),
        )
