"""Issue and revoke the credentials of a member's investigators and auditors."""

from datetime import timedelta
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from fedanswer.cli.silo.options import ConfigPath
from fedanswer.cli.silo.output import require_new_path
from fedanswer.common.config import parse_address, read_config
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.credentials import CredentialRole, InvestigatorName, Revocation
from fedanswer.common.protocol.encoding import Bytes32
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.admin.control_changes import resolve_directories
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.trust import TrustDirectory

# After a revocation. A readmission must precede the profiles that earlier releases issued since.
READMISSION_DELAY_S = 0.0005
PROFILE_DELAY_S = 0.001


def _check_name(investigator: str | None) -> None:
    try:
        msgspec.convert(investigator, InvestigatorName | None)
    except msgspec.ValidationError:
        message = f"--investigator={investigator!r} is not 1 to 128 printable characters"
        raise UsageError("invalid_argument", message) from None


def issue_credential(
    config: ConfigPath,
    output: Annotated[Path, typer.Option(help="The new, private profile file.")],
    investigator: Annotated[str | None, typer.Option(help="The person's stable ID.")] = None,
    any_investigator: Annotated[
        bool, typer.Option("--any-investigator", help="For a gateway, which signs people in.")
    ] = False,
    auditor: Annotated[
        bool, typer.Option("--auditor", help="May fetch all of this member's answers, not ask.")
    ] = False,
    desk: Annotated[
        bool, typer.Option("--desk", help="May only work on requests, and open cited records.")
    ] = False,
    records: Annotated[
        bool, typer.Option("--records", help="May only open this member's cited records.")
    ] = False,
    lifetime_days: Annotated[int, typer.Option(min=1, max=3650)] = 365,
    https_proxy: Annotated[
        str | None, typer.Option(help="Default: the silo's proxy, without its user and password.")
    ] = None,
    select: Annotated[
        Literal["all", "none"] | None, typer.Option(help="For questions that need a selection.")
    ] = None,
    is_bulk: Annotated[
        bool, typer.Option("--bulk", help="Declare its questions as automated work.")
    ] = False,
    desk_address: Annotated[
        str | None, typer.Option(help="HOST:PORT at which the holder reaches the silo's desk.")
    ] = None,
) -> None:
    """Write a profile for a person or a gateway. An investigator's profile readmits its holder."""
    from fedanswer.common.crypto.keys import PrivateKeys
    from fedanswer.member.client.profile import issue_profile
    from fedanswer.member.client.proxy import remove_credentials
    from fedanswer.member.silo.admin.issued_credentials import record_credential

    if (investigator is not None) == any_investigator:
        raise UsageError("invalid_argument", "Pass either --investigator or --any-investigator")
    _check_name(investigator)
    require_new_path(output)
    settings = resolve_directories(read_config(config, SiloConfig))
    flags: dict[CredentialRole, bool] = {"auditor": auditor, "desk": desk, "records": records}
    role, *other_roles = [name for name, is_set in flags.items() if is_set] or ["investigator"]
    if other_roles:
        raise UsageError("invalid_argument", "Pass only one of --auditor, --desk and --records")
    if (desk or records) and not settings.desk_address:
        raise UsageError("invalid_config", f"--{role} needs desk_address in {config}")
    desk_address = desk_address or settings.desk_address
    if desk_address and parse_address(desk_address)[0] in ("0.0.0.0", "::"):
        message = f"{desk_address=} names no machine. Pass --desk-address with the silo's host name"
        raise UsageError("invalid_argument", message)
    trust = TrustDirectory(settings.trust_directory)
    chain = trust.read_chain(settings.get_service_id())
    controls = trust.read_controls()
    revocations = [
        each
        for each in controls.list_revocations().values()
        if each.subject == (settings.member, investigator)
    ]
    revoked_at_s = max((each.revoked_at_s for each in revocations), default=0)
    credential = issue_profile(
        output,
        member=settings.member,
        member_keys=PrivateKeys.read(settings.key_file),
        service_id=chain.service_id,
        coordinators=settings.coordinators,
        investigator=investigator,
        role=role,
        lifetime_s=timedelta(days=lifetime_days).total_seconds(),
        minimum_policy_version=chain.version,
        https_proxy=https_proxy or remove_credentials(settings.https_proxy or "") or None,
        vetoes=controls.create_veto_list(settings.member) if controls.vetoed_measurements else None,
        not_before_s=revoked_at_s + PROFILE_DELAY_S,
        select=select,
        is_bulk=is_bulk,
        desk_address=desk_address,
    )
    record_credential(settings, credential)
    print(f"Wrote {output} with public key {credential.public_key.hex()}")
    if role != "investigator" and any(
        each.revoked_at_s == revoked_at_s and not each.is_readmission for each in revocations
    ):
        remedy = "An investigator's profile readmits them there"
        typer.echo(f"{investigator!r} stays revoked at gateways. {remedy}.", err=True)
    if role == "investigator" and any(not each.is_readmission for each in revocations):
        # It is dated by the revocation that it lifts, so a later one wins wherever it was issued.
        readmission = Revocation(
            settings.member, revoked_at_s + READMISSION_DELAY_S, investigator, is_readmission=True
        )
        signed = PrivateKeys.read(settings.key_file).sign_message("revocation", readmission)
        typer.echo(f"{investigator!r} was revoked, and is readmitted at gateways too.", err=True)
        SiloAdmin.from_config(config).add_revocation(signed)
    if not https_proxy and "@" in (settings.https_proxy or ""):
        message = "The profile omits the proxy's password. Its holder sets one in HTTPS_PROXY."
        typer.echo(message, err=True)


def _require_known_subject(config: SiloConfig, revocation: Revocation) -> None:
    from fedanswer.member.silo.admin import issued_credentials

    if name := revocation.investigator:
        if issued_credentials.is_known_investigator(config, name):
            return
        cause = f"No profile or logged question has investigator={name!r}, and letter case counts"
        if similar_names := issued_credentials.list_similar_investigators(config, name):
            cause += f". These similar IDs are NOT revoked by it: {similar_names}"
    elif issued_credentials.is_issued_key(config, revocation.public_key or b""):
        return
    else:
        cause = "This machine has no record of a profile with that public key"
    message = (
        f"{cause}. The revocation is stored as typed; if that is right, nothing more is needed"
    )
    raise FedanswerError("not_found", message)


def revoke_credential(
    config: ConfigPath,
    investigator: Annotated[
        str | None, typer.Option(help="Revoke this investigator or auditor, at gateways too.")
    ] = None,
    public_key: Annotated[
        str | None, typer.Option(help="Revoke only the profile that `issue` printed this for.")
    ] = None,
    allow_unknown: Annotated[
        bool, typer.Option("--allow-unknown", help="Succeed even for someone who never asked.")
    ] = False,
) -> None:
    """Revoke a person, or one profile. An unknown one is revoked too, but the exit code is 1."""
    from fedanswer.common.crypto.keys import PrivateKeys
    from fedanswer.member.silo.admin.issued_credentials import choose_revocation_time

    if (investigator is None) == (public_key is None):
        raise UsageError("invalid_argument", "Pass either --investigator or --public-key")
    _check_name(investigator)
    try:
        key = None if public_key is None else msgspec.convert(bytes.fromhex(public_key), Bytes32)
    except ValueError:
        raise UsageError("invalid_argument", "--public-key is not 64 hexadecimal digits") from None
    admin = SiloAdmin(resolve_directories(read_config(config, SiloConfig)))
    revoked_at_s = choose_revocation_time(admin.config, investigator)
    revocation = Revocation(admin.member, revoked_at_s, investigator, key)
    signed = PrivateKeys.read(admin.config.key_file).sign_message("revocation", revocation)
    aggregator_count = admin.add_revocation(signed)
    if not allow_unknown:
        _require_known_subject(admin.config, revocation)
    if not aggregator_count:
        message = "The revocation is stored, and takes effect once the silo reaches an aggregator"
        raise FedanswerError("unavailable", message)
    print(f"Revoked, and sent to aggregator_count={aggregator_count}.")
