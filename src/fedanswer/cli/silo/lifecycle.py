"""Create, join and run a silo."""

import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedanswer.cli.silo.options import ConfigPath
from fedanswer.common.config import read_config, read_json
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.document import Disclosure
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy
from fedanswer.member.governance.files import write_public_file
from fedanswer.member.silo.config import DEFAULT_DAILY_LIMIT, Disclosures, SiloConfig

REGISTRATION_LIFETIME_S = 365 * 86_400

OtherTypeOption = Annotated[
    Disclosure | None, typer.Option(help="Default: the mode of the other types, or else excerpt.")
]
RegistrationOption = Annotated[
    datetime | None,
    typer.Option(
        formats=["%Y-%m-%d"],
        help="When your information-sharing registration lapses. Default: in one year.",
    ),
]


def _compute_registration_end(registered_until: datetime | None) -> int:
    if registered_until is None:
        return int(time.time()) + REGISTRATION_LIFETIME_S
    lapses_at_s = int(registered_until.replace(tzinfo=UTC).timestamp())
    if lapses_at_s <= time.time():
        message = f"--registered-until={registered_until:%Y-%m-%d} is not in the future"
        raise UsageError("invalid_argument", message)
    return lapses_at_s


def _choose_disclosures(
    sar: Disclosure, case_note: Disclosure | None, call_transcript: Disclosure | None
) -> Disclosures:
    modes = {mode for mode in (sar, case_note, call_transcript) if mode and mode != "exclude"}
    if len(modes) > 1:
        raise UsageError(
            "unsafe_disclosure",
            "With both excerpt and match_only, a citation would reveal its record's type. There are"
            " two safe choices: exclude a type, as in --sar exclude, or give all types one mode",
        )
    mode: Disclosure = modes.pop() if modes else "excerpt"
    return Disclosures(
        sar=sar, case_note=case_note or mode, call_transcript=call_transcript or mode
    )


def initialize_member(
    directory: Annotated[Path, typer.Argument(help="Receives the keys and the configuration.")],
    name: Annotated[str, typer.Option(help="The member's name in answers.")],
    contact: Annotated[str, typer.Option(help="How other members' investigators reach you.")],
    sar: Annotated[Disclosure, typer.Option(help="What leaves the silo for SARs.")],
    case_note: OtherTypeOption = None,
    call_transcript: OtherTypeOption = None,
    daily_limit: Annotated[
        int, typer.Option(help="Passages per investigator per UTC day.")
    ] = DEFAULT_DAILY_LIMIT,
    registered_until: RegistrationOption = None,
    data_directory: Annotated[Path | None, typer.Option(help="Default: DIRECTORY/data.")] = None,
    release_copy_directory: Annotated[
        Path | None,
        typer.Option(help="For the release log's copy, on another machine. Default: in trust/."),
    ] = None,
    https_proxy: Annotated[str | None, typer.Option(help="http://HOST:PORT")] = None,
    monitoring_address: Annotated[
        str | None, typer.Option(help="HOST:PORT for /healthz and /metrics.")
    ] = None,
) -> None:
    """Create a member's private keys, configuration and public join request."""
    from fedanswer.member.silo.membership import CONFIG_NAME, JOIN_REQUEST_NAME, create_member_files

    member, _ = create_member_files(
        directory,
        name=name,
        contact=contact,
        registered_until_s=_compute_registration_end(registered_until),
        disclosure=_choose_disclosures(sar, case_note, call_transcript),
        daily_limit=daily_limit,
        data_directory=data_directory and data_directory.absolute(),
        release_copy_directory=release_copy_directory and release_copy_directory.absolute(),
        https_proxy=https_proxy,
        monitoring_address=monitoring_address,
    )
    print(f"Created {directory / CONFIG_NAME} with signing key {member.signing_key.hex()}.")
    print(f"Send {directory / JOIN_REQUEST_NAME}, and no other file, to the operator.")


def join_consortium(
    config: ConfigPath,
    service_id: Annotated[str, typer.Option(help="Confirm it with other members first.")],
    coordinator: Annotated[list[str], typer.Option(help="A coordinator's URL. Repeatable.")],
    policy: Annotated[
        Path | None, typer.Option(help="The signed policy chain. Default: ask a coordinator.")
    ] = None,
) -> None:
    """Verify that the service's policy lists this member, and pin the service ID."""
    from fedanswer.member.client.directory import CoordinatorApi
    from fedanswer.member.silo.key_rotation import activate_next_keys
    from fedanswer.member.silo.membership import join_service

    chain = PolicyChain(service_id.lower())
    if policy:
        chain.extend(read_json(policy, list[SignedPolicy]))
    else:
        api = CoordinatorApi(coordinator, read_config(config, SiloConfig).https_proxy)
        api.update_chain(chain, first_page_timeout_s=30)
    activate_next_keys(read_config(config, SiloConfig), chain.current)
    join_service(config, chain, coordinator)
    print(f"Joined service {chain.service_id} at policy version {chain.version}.")


def renew_registration(
    config: ConfigPath,
    output: Annotated[Path, typer.Option(help="The new public join request.")],
    registered_until: RegistrationOption = None,
    contact: Annotated[str | None, typer.Option(help="Default: the one in the policy.")] = None,
) -> None:
    """Write a join request with the same keys and a renewed registration."""
    from fedanswer.member.silo.membership import create_renewal

    registered_until_s = _compute_registration_end(registered_until)
    member = create_renewal(read_config(config, SiloConfig), registered_until_s, contact)
    write_public_file(output, member)
    print(f"Send {output} to the operator, for `fedanswer policy propose --update-member`.")
    print("After a removal, the operator passes it to `--add-member` instead.")


def rotate_key(
    config: ConfigPath, output: Annotated[Path, typer.Option(help="The new public join request.")]
) -> None:
    """Create new keys that keep the ledger and references. The silo uses them once approved."""
    from fedanswer.member.silo.key_rotation import create_next_keys, get_next_key_file

    settings = read_config(config, SiloConfig)
    write_public_file(output, member := create_next_keys(settings))
    print(f"Created {get_next_key_file(settings)} with signing key {member.signing_key.hex()}.")
    print(f"Copy both it and {settings.key_file} to your key backup and to each standby.")
    print(f"Send {output} to the operator, for `fedanswer policy propose --update-member`.")


def run_in_foreground(
    config: ConfigPath,
    data_directory: Annotated[
        Path | None, typer.Option(help="Replaces the configured one, for a standby.")
    ] = None,
) -> None:
    """Run the silo until SIGTERM. Without a peer, it exits with 3 if a later start fences it."""
    path = config.absolute()
    changes = {"data_directory": data_directory.absolute()} if data_directory else {}

    def read_settings() -> SiloConfig:
        return msgspec.structs.replace(read_config(path, SiloConfig), **changes)

    read_settings()  # An invalid file fails before the slow import.
    from fedanswer.member.silo.process import run_silo

    run_silo(read_settings)


def print_standby_status(config: ConfigPath) -> None:
    """Show the roles of this silo and its peer. Fails unless the standby is in sync."""
    from fedanswer.member.silo.standby import client

    settings = read_config(config, SiloConfig)
    addresses = client.get_pair_addresses(settings)
    statuses = [client.fetch_pair_status(settings, address) for address in addresses]
    for address, status in zip(addresses, statuses, strict=True):
        if status:
            print(f"{address}: {status.role}. The standby {status.problem or 'is in sync'}.")
        else:
            print(f"{address}: no response.")
    if difference := client.describe_rule_difference(statuses):
        print(f"{difference}. A takeover applies those of the standby.")
    responses = list(filter(None, statuses))
    if responses and all(status.is_stale for status in responses):
        print("If the machine that was active is lost, run `fedanswer silo switch-over --force`.")
    has_active = any(status.role == "active" for status in responses)
    if not has_active or any(status.problem for status in responses):
        raise FedanswerError("out_of_sync", "No standby can take over")


def switch_to_standby(
    config: ConfigPath,
    is_forced: Annotated[
        bool, typer.Option("--force", help="If none is active, start this one, even out of sync.")
    ] = False,
) -> None:
    """Make the standby active, and the active silo the standby."""
    from fedanswer.member.silo.standby.client import switch_over

    def report_wait() -> None:
        typer.echo("Waiting for the standby's index. The active silo still serves.", err=True)

    address = switch_over(read_config(config, SiloConfig), is_forced, report_wait)
    print(f"The silo at {address} is active.")
