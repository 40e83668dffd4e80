"""`fedanswer gateway`."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from fedanswer.cli.application import create_app
from fedanswer.common.config import read_config
from fedanswer.common.logs import run_service
from fedanswer.member.gateway.config import GatewayConfig
from fedanswer.member.gateway.server import serve_gateway

app = create_app()


@app.command()
def run_gateway(config: Annotated[Path, typer.Option(help="The gateway's TOML file.")]) -> None:
    """Serve a member's web console and REST API until SIGTERM."""
    run_service(partial(serve_gateway, read_config(config, GatewayConfig)))
