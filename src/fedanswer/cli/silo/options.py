"""Options that several silo commands share."""

from pathlib import Path
from typing import Annotated

import typer

ConfigPath = Annotated[
    Path,
    typer.Option("--config", "-c", envvar="FEDANSWER_SILO_CONFIG", help="The silo's TOML file."),
]
JsonFlag = Annotated[bool, typer.Option("--json", help="Print JSON.")]
