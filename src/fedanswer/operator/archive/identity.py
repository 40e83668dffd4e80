"""The object that tells an archive from an empty mount point, an alias or another service's.

A running replica never creates it in an empty location (journal/archive-identity.md).
"""

import secrets
from collections.abc import Collection, Sequence
from typing import Literal

import msgspec

from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.operator.archive.backends import Backend, open_backend

IDENTITY_NAME = "identity.json"
MAX_IDENTITY_BYTES = 2**14


class ArchiveIdentity(msgspec.Struct, frozen=True):
    """`location` is where the archive was created. It may move to any but the other archive's."""

    service_id: str
    archive_id: str
    location: str
    format_version: Literal[1] = 1


def read_identity(backend: Backend) -> ArchiveIdentity | None:
    content = backend.read_object(IDENTITY_NAME, range(MAX_IDENTITY_BYTES))
    try:
        return msgspec.json.decode(content, type=ArchiveIdentity) if content else None
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise OSError(None, f"{IDENTITY_NAME} is corrupt; delete it") from None


def create_identity(backend: Backend, service_id: str, location: str) -> None:
    """Give the archive an identity, unless it has one."""
    if read_identity(backend) is None:
        identity = ArchiveIdentity(service_id, secrets.token_hex(16), location)
        backend.write_object(IDENTITY_NAME, msgspec.json.encode(identity))


def list_identity_errors(
    identities: dict[int, ArchiveIdentity | None], locations: Sequence[str], service_id: str
) -> list[str]:
    """Return why `identities`, by index in `locations`, are not separate archives of a service."""
    errors = []
    for index, identity in identities.items():
        name, other_index = f"archives[{index}]", 1 - index
        other = identities.get(other_index)
        if identity is None:
            remedy = "mount it, or run `fedanswer replica init-archive` if it is new or emptied"
            errors.append(f"{name} has no identity: {remedy}")
        elif identity.service_id != service_id:
            errors.append(f"{name} belongs to another service")
        elif other and other.archive_id == identity.archive_id:
            errors += [f"{name} is an alias of archives[0]"] if index else []
        elif identity.location == locations[other_index]:
            errors.append(f"{name} is swapped: it was created at archives[{other_index}]")
    return errors


def initialize_archives(
    locations: Sequence[str], new_locations: Collection[str], service_id: str
) -> None:
    """Create those of `locations` that are in `new_locations`, and check them against the rest."""
    identities: dict[int, ArchiveIdentity | None] = {}
    for index, location in enumerate(locations):
        try:
            backend = open_backend(location, creates_directory=location in new_locations)
            if location in new_locations:
                create_identity(backend, service_id, location)
            if identity := read_identity(backend):
                identities[index] = identity
        except OSError as error:
            if location in new_locations:
                message = f"Cannot initialize archive={location!r}: {error.__cause__ or error}"
                raise FedanswerError("io_error", message) from None
    if errors := list_identity_errors(identities, locations, service_id):
        raise UsageError("invalid_argument", f"In archives={list(locations)}, {'; '.join(errors)}")
