"""`fedanswer coordinator`."""

import gc
from pathlib import Path
from typing import Annotated

import typer

from fedanswer.cli.application import create_app
from fedanswer.cli.spares import SpareAggregatorsOption, SpareStoresOption
from fedanswer.common.config import read_config, write_config
from fedanswer.common.heap_freezer import HeapFreezer
from fedanswer.common.logs import run_service
from fedanswer.operator.coordinator.config import CoordinatorConfig
from fedanswer.operator.coordinator.server import Coordinator

app = create_app("Set up and run the untrusted request relay.")

ConfigOption = Annotated[Path, typer.Option(help="The coordinator's TOML file.")]


@app.command("init")
def create_config(
    config: ConfigOption,
    listen: Annotated[str, typer.Option(help="HOST:PORT to serve HTTP on.")],
    aggregator: Annotated[list[str], typer.Option(help="HOST:PORT of an aggregator; repeatable.")],
    store: Annotated[list[str], typer.Option(help="HOST:PORT of a store; repeat in slot order.")],
    spare_stores: SpareStoresOption = None,
    spare_aggregators: SpareAggregatorsOption = None,
) -> None:
    """Write a configuration. Give enclave addresses as the silos reach them."""
    spare_stores, spare_aggregators = spare_stores or [], spare_aggregators or []
    write_config(
        config,
        CoordinatorConfig(
            listen_address=listen,
            aggregator_addresses=aggregator + spare_aggregators,
            store_addresses=store + spare_stores,
            spare_aggregator_count=len(spare_aggregators),
            spare_store_count=len(spare_stores),
        ),
    )


@app.command("run")
def run_coordinator(config: ConfigOption) -> None:
    """Serve in the foreground until SIGTERM."""
    gc.callbacks.append(HeapFreezer().handle_collection)
    run_service(Coordinator(read_config(config, CoordinatorConfig)).serve)
