"""Provisions and starts a cluster whose silos are too many for `fedanswer cluster up`."""

import asyncio
import time
from collections import Counter
from itertools import chain
from pathlib import Path

from fedanswer import FedanswerError
from fedanswer.cluster.provisioning import create_storage_key, provision_cluster
from fedanswer.cluster.settings import ClusterSettings, Layout, Topology
from fedanswer.common.config import write_json
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.platform.builder import build_image
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.national import compute_nominal_sizes

START_TIMEOUT_S = 240
POLL_INTERVAL_S = 1
STATUS_TIMEOUT_S = 10


def create_settings(consortium: Consortium, **settings: object) -> ClusterSettings:
    """The members declare their nominal sizes, whatever they hold."""
    sizes = compute_nominal_sizes(consortium.silo_count)
    return ClusterSettings(
        gateway=False,
        sar="excerpt",
        population=sum(consortium.document_counts),
        document_counts=dict(zip(consortium.silo_names, sizes, strict=True)),
        **settings,
    )


def provision_directory(directory: Path, topology: Topology) -> None:
    """Write every party's keys. No silo joins yet, since each would store the whole policy."""
    layout = Layout(directory.resolve())
    layout.run_directory.mkdir(parents=True)
    write_json(layout.topology_file, topology)
    provision_cluster(layout, topology, build_image(layout.image_file), joins_members=False)


def complete_genesis(layout: Layout, topology: Topology) -> None:
    """Create the storage key, as soon as the replicas and coordinators run."""
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            return create_storage_key(layout, topology)
        except FedanswerError as error:
            if error.code != "unavailable" or time.monotonic() > deadline_s:
                raise
        time.sleep(POLL_INTERVAL_S / 4)


def wait_for_enclaves(topology: Topology, timeout_s: float = START_TIMEOUT_S) -> None:
    """Print the progress until every enclave is ready, and every aggregator has every silo."""
    aggregators = list(chain.from_iterable(topology.aggregator_addresses))

    async def poll_enclaves() -> None:
        started_at_s, previous = time.monotonic(), ""
        while (elapsed_s := time.monotonic() - started_at_s) < timeout_s:
            addresses = aggregators + topology.store_addresses
            statuses = await asyncio.gather(
                *(fetch_enclave_status(address, STATUS_TIMEOUT_S) for address in addresses)
            )
            causes = (
                (each.state != "ready" and each.waiting_for) or each.state for each in statuses
            )
            states = Counter(cause.split(":")[0] for cause in causes)
            silo_count = min(
                sum(each.silo_metrics.get("silo_connected", {}).values())
                for each in statuses[: len(aggregators)]
            )
            if (line := f"silo_count={silo_count:g} {dict(states)}") != previous:
                print(f"{elapsed_s:.0f} s: {(previous := line)}", flush=True)
            if states.keys() == {"ready"} and silo_count == len(topology.silo_names):
                return
            await asyncio.sleep(POLL_INTERVAL_S)
        raise TimeoutError(f"The cluster is not ready after {timeout_s=}")

    asyncio.run(poll_enclaves())
