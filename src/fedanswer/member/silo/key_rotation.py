"""Replace a member's keys. The new ones wait beside `key_file` until a policy lists them."""

import os
from pathlib import Path

import msgspec

from fedanswer.common.config import sync_directory
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.policy import Member, Policy
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.membership import read_membership


def get_next_key_file(config: SiloConfig) -> Path:
    return config.key_file.with_name(f"{config.key_file.name}.next")


def create_next_keys(config: SiloConfig) -> Member:
    """Return this member's roster entry with its next keys, which the first call generates."""
    _, member = read_membership(config)
    if not (path := get_next_key_file(config)).exists():
        PrivateKeys.read(config.key_file).generate_successor().write(path)
    if os.geteuid() == 0:  # The silo's user must be able to read it.
        status = config.key_file.stat()
        os.chown(path, status.st_uid, status.st_gid, follow_symlinks=False)
    sync_directory(path.parent)  # An earlier call may have failed at this step.
    keys = PrivateKeys.read(path)
    return msgspec.structs.replace(
        member, signing_key=keys.signing_key, encryption_key=keys.encryption_key
    )


def activate_next_keys(config: SiloConfig, policy: Policy) -> PrivateKeys | None:
    """If `policy` lists the next keys, move them to `key_file` and return them."""
    path, member = get_next_key_file(config), policy.members_by_name.get(config.member)
    if not (member and path.exists()):
        return None
    if (keys := PrivateKeys.read(path)).signing_key != member.signing_key:
        return None
    path.replace(config.key_file)
    sync_directory(path.parent)
    log_event("member_key_rotated", policy_version=policy.version)
    return keys
