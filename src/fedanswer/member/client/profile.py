"""A profile: one self-contained private file that lets its holder use the service."""

import time
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedanswer.common.config import PRIVATE_MODE, write_config
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.credentials import Credential, CredentialRole, VetoList
from fedanswer.common.protocol.encoding import Bytes32
from fedanswer.common.protocol.signatures import Signed

DEFAULT_CREDENTIAL_LIFETIME_S = 365 * 86_400


class DeskEndpoint(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The HOST:PORT of the member's own silo, and the member's encryption key."""

    address: str
    key: Bytes32


class Profile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The client refuses a policy older than `minimum_policy_version` or than one it has seen."""

    format_version: Literal[1] = 1
    service_id: str
    coordinators: Annotated[list[str], msgspec.Meta(min_length=1)]
    https_proxy: str | None = None
    minimum_policy_version: int = 1
    vetoed_measurements: list[str] = []
    select: Literal["all", "none"] | None = None  # For the questions that need a selection.
    is_bulk: bool = False  # The default of `ask`, for a profile that a program uses.
    private_seed: Bytes32
    credential: Signed
    veto_list: Signed | None = None  # The member's VetoList when it issued the profile.
    desk: DeskEndpoint | None = None

    def check_policy_version(self, version: int) -> None:
        if version < self.minimum_policy_version:
            raise VerificationError(
                "policy_outdated",
                f"policy_version={version} is below "
                f"minimum_policy_version={self.minimum_policy_version}",
            )

    def __repr__(self) -> str:
        return f"Profile(service_id={self.service_id!r})"


def get_chain_path(profile_path: Path, service_id: str) -> Path:
    """Return the file in which clients of `profile_path` keep the newest policy chain."""
    return profile_path.absolute().with_name(f".policy-{service_id[:16]}.json")


def issue_profile(
    path: Path,
    *,
    member: str,
    member_keys: PrivateKeys,
    service_id: str,
    coordinators: list[str],
    investigator: str | None = None,
    role: CredentialRole = "investigator",
    lifetime_s: float = DEFAULT_CREDENTIAL_LIFETIME_S,
    minimum_policy_version: int = 1,
    https_proxy: str | None = None,
    vetoes: VetoList | None = None,
    not_before_s: float = 0,
    select: Literal["all", "none"] | None = None,
    is_bulk: bool = False,
    desk_address: str | None = None,
) -> Credential:
    """Write a new profile to `path`. With no `investigator`, it may act for anyone at `member`."""
    keys = PrivateKeys.generate()
    now_s = time.time()
    issued_at_s = max(now_s, not_before_s)  # It must follow the person's revocations.
    credential = Credential(
        service_id, member, keys.signing_key, role, investigator, issued_at_s, now_s + lifetime_s
    )
    profile = Profile(
        service_id=service_id,
        coordinators=coordinators,
        https_proxy=https_proxy,
        minimum_policy_version=minimum_policy_version,
        select=select,
        is_bulk=is_bulk,
        private_seed=keys.seed,
        credential=member_keys.sign_message("credential", credential),
        veto_list=member_keys.sign_message("veto list", vetoes) if vetoes else None,
        desk=DeskEndpoint(desk_address, member_keys.encryption_key) if desk_address else None,
    )
    write_config(path, profile, PRIVATE_MODE)
    return credential
