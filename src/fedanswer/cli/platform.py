"""`fedanswer platform`: set up and run the simulated enclave hardware."""

from pathlib import Path
from typing import Annotated

import typer

from fedanswer.cli.application import create_app
from fedanswer.common.config import read_config, write_config
from fedanswer.common.errors import UsageError
from fedanswer.platform import server
from fedanswer.platform.config import KEY_FILE, ROOT_FILE, PlatformConfig, create_platform_key

app = create_app("Set up and run the simulated enclave hardware.")


@app.command("init")
def initialize_platform(
    directory: Path,
    socket_file: Annotated[
        Path | None,
        typer.Option("--socket", help="Where to listen. Default: DIRECTORY/platform.sock"),
    ] = None,
    socket_group: Annotated[
        str | None, typer.Option(help="The operator's group, which may launch enclaves.")
    ] = None,
) -> None:
    """Write the attestation key, platform.toml and root.pem, which members pin, to DIRECTORY."""
    if (directory / KEY_FILE).exists():
        raise UsageError("already_initialized", f"{directory / KEY_FILE} already exists")
    config = PlatformConfig(
        key_file=KEY_FILE,
        socket_file=socket_file.absolute() if socket_file else Path("platform.sock"),
        socket_group=socket_group,
        image_directory=Path("images"),
        volume_directory=Path("volumes"),
    )
    write_config(directory / "platform.toml", config)
    create_platform_key(directory)
    print(f"Wrote {directory / 'platform.toml'}. Send {directory / ROOT_FILE} to the members.")


@app.command("run")
def run_platform(config: Annotated[Path, typer.Option(help="platform.toml")]) -> None:
    """Launch replicas on request, in the foreground, until SIGTERM."""
    server.run_platform(read_config(config, PlatformConfig))
