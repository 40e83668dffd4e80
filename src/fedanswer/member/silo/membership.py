"""Create a member's files, and pin the service that it has joined."""

import os
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from fedanswer.common.config import PRIVATE_MODE, read_config, write_config, write_json
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import UsageError, VerificationError
from fedanswer.common.protocol.policy import Member, Policy, PolicyChain
from fedanswer.member.silo.config import Disclosures, SiloConfig
from fedanswer.member.silo.controls import AWAIT_IMPORT
from fedanswer.member.silo.trust import TrustDirectory

CONFIG_NAME = "silo.toml"
JOIN_REQUEST_NAME = "join-request.json"
DEFAULT_PATHS = {
    "key_file": "member.key",
    "trust_directory": "trust",
    "data_directory": "data",
    "admin_socket": "admin.sock",
}

T = TypeVar("T")


def _validate_fields(fields: dict[str, Any], struct_type: type[T]) -> T:
    try:
        builtins = msgspec.to_builtins(fields, enc_hook=os.fspath)
        return msgspec.convert(builtins, struct_type, dec_hook=lambda _, value: Path(value))
    except msgspec.ValidationError as error:
        raise UsageError("invalid_config", str(error)) from None


def create_member_files(
    directory: Path,
    *,
    name: str,
    contact: str,
    registered_until_s: int,
    disclosure: Disclosures,
    **settings: object,
) -> tuple[Member, PrivateKeys]:
    """Write new private keys, a configuration and a public join request into `directory`.

    `settings` are SiloConfig fields, where None selects the default. No file is overwritten.
    """
    chosen = {field: value for field, value in settings.items() if value is not None}
    fields = {**DEFAULT_PATHS, **chosen, "member": name, "disclosure": disclosure}
    config = _validate_fields(fields, SiloConfig)
    keys = PrivateKeys.generate()
    member = Member(name, contact, keys.signing_key, keys.encryption_key, registered_until_s)
    _validate_fields(msgspec.structs.asdict(member), Member)
    for path in (directory / config.key_file, directory / CONFIG_NAME):
        if path.exists():
            raise UsageError("already_exists", f"{path} exists; choose another directory")
    keys.write(directory / config.key_file)
    TrustDirectory(directory / config.trust_directory).set_control(AWAIT_IMPORT, True)
    write_json(directory / JOIN_REQUEST_NAME, member)
    write_config(directory / CONFIG_NAME, config, PRIVATE_MODE)  # https_proxy may hold a password.
    return member, keys


def find_own_member(policy: Policy, name: str, keys: PrivateKeys) -> Member:
    """Return the roster entry `name`, or raise VerificationError unless it holds `keys`."""
    member = policy.members_by_name.get(name)
    public_keys = (keys.signing_key, keys.encryption_key)
    if member is None or (member.signing_key, member.encryption_key) != public_keys:
        raise VerificationError(
            "unknown_member",
            f"policy_version={policy.version} does not list member={name!r} with these keys; "
            f"send {JOIN_REQUEST_NAME} to the operator",
        )
    return member


def read_membership(config: SiloConfig) -> tuple[Policy, Member]:
    """Return the newest policy in `config.trust_directory`, and this member's entry in it."""
    policy = TrustDirectory(config.trust_directory).read_chain(config.get_service_id()).current
    return policy, find_own_member(policy, config.member, PrivateKeys.read(config.key_file))


def create_renewal(config: SiloConfig, registered_until_s: int, contact: str | None) -> Member:
    """Return this member's last roster entry with `registered_until_s`, and `contact` if given."""
    chain = TrustDirectory(config.trust_directory).read_chain(config.get_service_id())
    listing = (each for each in reversed(chain.policies) if config.member in each.members_by_name)
    policy = next(listing, chain.current)
    member = find_own_member(policy, config.member, PrivateKeys.read(config.key_file))
    changes = {"registered_until_s": registered_until_s, "contact": contact or member.contact}
    return _validate_fields(msgspec.structs.asdict(member) | changes, Member)


def join_service(config_path: Path, chain: PolicyChain, coordinators: list[str]) -> None:
    """Pin `chain.service_id` in the configuration and store `chain`."""
    config = read_config(config_path, SiloConfig)
    if config.service_id not in (None, chain.service_id):
        message = f"{config_path} already pins service_id={config.service_id}"
        raise UsageError("already_joined", message)
    find_own_member(chain.current, config.member, PrivateKeys.read(config.key_file))
    # `config` holds resolved paths, and the file must keep its relative ones.
    fields = msgspec.toml.decode(config_path.read_text("utf-8-sig"))
    fields |= {"service_id": chain.service_id, "coordinators": coordinators}
    joined_config = _validate_fields(fields, SiloConfig)
    TrustDirectory(config.trust_directory).write_chain(chain)
    write_config(config_path, joined_config, PRIVATE_MODE)
