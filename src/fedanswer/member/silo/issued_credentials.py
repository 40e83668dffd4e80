"""Whom a member has issued profiles to or has seen asking, so that a mistyped revocation fails."""

import math
from collections.abc import Iterator
from difflib import get_close_matches
from itertools import islice
from pathlib import Path

from fedanswer.common.config import PRIVATE_MODE, read_json, write_json
from fedanswer.common.protocol.credentials import Credential
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.record_log import list_log_files
from fedanswer.member.silo.release_log import read_last_records

MAX_SEARCHED_LOG_FILES = 256  # Each has at most 64 MiB.
MAX_DECODED_RECORDS = 50_000


def record_credential(config: SiloConfig, credential: Credential) -> None:
    write_json(_get_credential_file(config, credential.public_key), credential, PRIVATE_MODE)


def is_issued_key(config: SiloConfig, public_key: bytes) -> bool:
    return _get_credential_file(config, public_key).exists()


def is_known_investigator(config: SiloConfig, investigator: str) -> bool:
    """A gateway's users have no profile of their own, and occur only in the release log."""
    if investigator in _iterate_profile_holders(config):
        return True
    asker = encode_message(f"{config.member}/{investigator}")
    paths = list_log_files(config.release_log_directory)[-MAX_SEARCHED_LOG_FILES:]
    return any(asker in path.read_bytes() for path in reversed(paths))


def list_similar_investigators(config: SiloConfig, investigator: str) -> list[str]:
    records = islice(read_last_records(config.release_log_directory, math.inf), MAX_DECODED_RECORDS)
    askers, prefix = {asker for record in records for asker in record.askers}, f"{config.member}/"
    own_askers = [asker.removeprefix(prefix) for asker in askers if asker.startswith(prefix)]
    names = {name.casefold(): name for name in (*own_askers, *_iterate_profile_holders(config))}
    return [names[match] for match in get_close_matches(investigator.casefold(), names)]


def _get_credential_file(config: SiloConfig, public_key: bytes) -> Path:
    return config.trust_directory / f"issued/{public_key.hex()}.json"


def _iterate_profile_holders(config: SiloConfig) -> Iterator[str]:
    paths = config.trust_directory.glob("issued/*.json")
    return filter(None, (read_json(path, Credential).investigator for path in paths))
