"""`fedanswer verify`."""

from pathlib import Path
from typing import Annotated

import typer

from fedanswer.cli.application import create_app
from fedanswer.cli.output import print_answer
from fedanswer.common.config import read_config, read_json
from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.client.profile import Profile
from fedanswer.member.client.receipt import Receipt, verify_receipt

app = create_app()


@app.command()
def verify_receipt_file(
    receipt_file: Path,
    service_id: Annotated[str | None, typer.Option(help="The consortium's service ID.")] = None,
    profile: Annotated[
        Path | None, typer.Option(envvar="FEDANSWER_PROFILE", help="Take the service ID from here.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Check offline that an enclave approved by the members signed this answer as saved."""
    if not service_id:
        if not profile:
            raise UsageError(
                "missing_option", "Pass --service-id or --profile to say whom to trust"
            )
        service_id = read_config(profile, Profile).service_id
    receipt = read_json(receipt_file, Receipt)
    enclave = verify_receipt(receipt, PolicyChain(service_id))
    if as_json:
        typer.echo(receipt.answer.to_json())
    else:
        typer.secho(f"Valid receipt, signed by enclave code {enclave.measurement}\n", bold=True)
        print_answer(receipt.answer)
