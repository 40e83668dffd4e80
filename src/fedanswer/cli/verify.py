"""`fedanswer verify`."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from fedanswer.cli.application import create_app
from fedanswer.cli.output import print_answer
from fedanswer.common.config import read_config, read_json
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.client.profile import Profile, get_chain_path
from fedanswer.member.client.receipt import Receipt, check_receipt_text, verify_receipt

app = create_app()


def _read_known_chain(
    service_id: str | None, profile_file: Path | None, chain_file: Path | None
) -> tuple[PolicyChain, bool]:
    """Return the longest chain that is available, and whether its source is a current one."""
    profile = read_config(profile_file, Profile) if profile_file else None
    service_id = service_id or (profile.service_id if profile else None)
    if not service_id:
        raise UsageError("missing_option", "Pass --service-id or --profile to say whom to trust")
    chain = PolicyChain.read(chain_file, service_id) if chain_file else PolicyChain(service_id)
    is_current = chain_file is not None
    if profile_file and profile and profile.service_id == service_id:
        if (cache_path := get_chain_path(profile_file, service_id)).exists():
            chain.extend(read_json(cache_path, list[SignedPolicy]))
        with suppress(FedanswerError):
            CoordinatorApi(profile.coordinators, profile.https_proxy).update_chain(chain)
            is_current = chain.version >= profile.minimum_policy_version
    return chain, is_current


@app.command()
def verify_receipt_file(
    receipt_file: Path,
    service_id: Annotated[str | None, typer.Option(help="The consortium's service ID.")] = None,
    profile: Annotated[
        Path | None,
        typer.Option(
            envvar="FEDANSWER_PROFILE", help="Take the service ID and the current policy from here."
        ),
    ] = None,
    chain_file: Annotated[
        Path | None, typer.Option("--chain", help="The current file of all signed policies.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Check that an enclave approved by the members signed this answer as saved."""
    chain, is_current = _read_known_chain(service_id, profile, chain_file)
    receipt = read_json(receipt_file, Receipt)
    check_receipt_text(receipt_file.read_text("utf-8-sig"), receipt)
    enclave = verify_receipt(receipt, chain)
    if not is_current:
        version = max(chain.version, receipt.saved.policy_version)
        typer.echo(
            f"Checked only up to policy version {version}. "
            "A platform that was removed later could have forged this receipt. To rule that out, "
            "pass --chain, or --profile while a coordinator is reachable.",
            err=True,
        )
    if chain.version and enclave.measurement not in chain.current.measurements:
        typer.echo(f"Policy version {chain.version} does not list the code that signed.", err=True)
    if as_json:
        typer.echo(receipt.answer.to_json())
    else:
        verdict = "Valid receipt" if chain.version else "Unconfirmed receipt"
        typer.secho(f"{verdict}, signed by enclave code {enclave.measurement}\n", bold=True)
        print_answer(receipt.answer)
