"""`fedanswer replica`: set up and run one replica's enclaves."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from fedanswer.cli.application import create_app
from fedanswer.cli.spares import SpareAggregatorsOption, SpareStoresOption
from fedanswer.common.config import parse_address, read_config, write_config
from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.operator import replacement, replica
from fedanswer.operator.archive.locations import (
    check_locations,
    normalize_location,
    normalize_locations,
)
from fedanswer.platform.config import ReplicaConfig

app = create_app("Set up and run one replica's enclaves.")


@app.command("init")
def initialize_replica(
    directory: Path,
    slot: Annotated[
        int,
        Option(
            min=0, help="Its index among the stores, the spares, and the hosts without a store."
        ),
    ],
    platform_socket: Annotated[Path, Option(help="The socket of this machine's platform.")],
    image: Annotated[Path, Option(help="The file from `fedanswer image build`.")],
    policy: Annotated[Path, Option(help="The signed policy chain.")],
    stores: Annotated[list[str], Option("--store", help="HOST:PORT of every store, by slot.")],
    aggregators: Annotated[
        list[str], Option("--aggregator", help="HOST:PORT of every aggregator.")
    ],
    spare_stores: SpareStoresOption = None,
    spare_aggregators: SpareAggregatorsOption = None,
    archives: Annotated[
        list[str] | None, Option("--archive", help="A directory or an S3 URL. Give two or none.")
    ] = None,
) -> None:
    """Write DIRECTORY/replica.toml. The replica runs the aggregators that have its HOST."""
    slot_count = len(stores)
    stores, aggregators = stores + (spare_stores or []), aggregators + (spare_aggregators or [])
    hosts = [parse_address(address)[0] for address in stores]
    aggregator_hosts = dict.fromkeys(parse_address(address)[0] for address in aggregators)
    hosts += [host for host in aggregator_hosts if host not in hosts]
    if slot >= (replica_count := len(hosts)):
        raise UsageError("invalid_argument", f"{slot=} is not below {replica_count=}")
    local_aggregators = [each for each in aggregators if parse_address(each)[0] == hosts[slot]]
    # Replicas that share a host divide its aggregators round-robin.
    own_aggregators = local_aggregators[hosts[:slot].count(hosts[slot]) :: hosts.count(hosts[slot])]
    if not own_aggregators:
        raise UsageError("invalid_argument", f"slot={slot} has no --aggregator on {hosts[slot]}")
    config = ReplicaConfig(
        slot=None if slot_count <= slot < len(stores) else slot,
        platform_socket_file=platform_socket.absolute(),
        image_file=image.absolute(),
        policy_file=policy.absolute(),
        volume=f"replica-{slot}",
        store_listen_address=stores[slot] if slot < len(stores) else None,
        aggregator_listen_addresses=own_aggregators,
        store_addresses=stores,
        aggregator_addresses=aggregators,
        archives=normalize_locations(archives or []),
    )
    write_config(directory / "replica.toml", config)
    print(f"Wrote {directory / 'replica.toml'}.")
    if archives:
        print("If the archives are new, run `fedanswer replica init-archive` on one replica.")


@app.command("init-archive")
def initialize_archive(
    locations: Annotated[list[str], Argument(help="One or both `archives` of replica.toml.")],
    config: Annotated[Path, Option(help="replica.toml")],
) -> None:
    """Give a new or emptied archive its identity. Mount it first, and run this on one replica."""
    from fedanswer.operator.archive.identity import initialize_archives  # boto3 imports slowly.

    settings = read_config(config, ReplicaConfig)
    check_locations(settings.archives)
    selected = set(map(normalize_location, locations))
    if unknown := selected - set(map(normalize_location, settings.archives)):
        message = f"locations={sorted(unknown)} are not among archives={settings.archives}"
        raise UsageError("invalid_argument", message)
    new_locations = [each for each in settings.archives if normalize_location(each) in selected]
    service_id = PolicyChain.read(settings.policy_file).service_id
    initialize_archives(settings.archives, new_locations, service_id)
    print("Initialized. Replicas that run with these archives need no restart.")


@app.command("replace")
def replace_replica(
    slot: Annotated[int, Option(min=0, help="The lost replica's slot.")],
    config: Annotated[Path, Option(help="The spare's replica.toml.")],
    timeout_s: Annotated[float, Option(min=0, help="Wait this long for it to catch up.")] = 600,
) -> None:
    """Start a lost replica's slot on this spare. It needs no vote, and returns when it serves."""
    replacement.wait_until_ready(replacement.assign_slot(config, slot), timeout_s)
    print(f"This machine now serves slot {slot}.")


@app.command("run")
def run_replica(
    config: Annotated[Path, Option(help="replica.toml")],
    pid_file: Annotated[Path | None, Option(help="Receives the enclaves' PIDs as JSON.")] = None,
) -> None:
    """Run the replica's enclaves until SIGTERM. Exits with 1 if its store exits."""
    replica.run_replica(replica.wait_for_slot(config), pid_file)
