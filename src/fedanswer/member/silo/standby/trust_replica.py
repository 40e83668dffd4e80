"""The passive process's trust directory."""

import os

from msgspec.structs import asdict, replace

from fedanswer.common.config import write_file
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.key_rotation import activate_next_keys
from fedanswer.member.silo.locks import is_silo_running
from fedanswer.member.silo.standby import messages
from fedanswer.member.silo.standby.file_stamps import Stamp, read_stamp
from fedanswer.member.silo.standby.trust_files import combine_digests, list_trust_digests
from fedanswer.member.silo.trust import TrustDirectory

# The file of each field of a Commit.
FILE_NAMES = {
    "policies": "policy.json",
    "controls": "controls.json",
    "saved_ranges": "saved-ranges.v1",
    "mark": "ledger-mark.json",
}


class TrustReplica:
    """Applies the transfers of one session. Methods block, and raise OSError or FedanswerError."""

    def __init__(self, config: SiloConfig) -> None:
        self._config = config
        self._trust = TrustDirectory(config.trust_directory)
        # In a local cluster of 0.5.0, the active process uses this directory too.
        self._is_shared = is_silo_running(config, ignored_pid=os.getpid())
        self._values = messages.Commit()  # The latest of each field.
        self._stamps: dict[str, Stamp] = {}

    def apply_commit(self, commit: messages.Commit) -> None:
        """Store the new values, and those whose file was changed since this stored them."""
        if self._is_shared:
            return
        changes = {k: v for k, v in asdict(commit).items() if v and k in FILE_NAMES}
        self._values = replace(self._values, **changes)
        for field, name in FILE_NAMES.items():
            path = self._config.trust_directory / name
            if field in changes or read_stamp(path) != self._stamps.get(field):
                try:
                    self._store_value(field)
                except FedanswerError as error:
                    log_error("trust_file_replaced", error, file=name)
                    path.unlink(missing_ok=True)
                    self._store_value(field)
                self._stamps[field] = read_stamp(path)
        if commit.policies:
            self._activate_keys()

    def list_differing_files(self, peer_digest: bytes) -> dict[str, bytes] | None:
        """Return the digests of the files that are copied whole, unless they equal the peer's."""
        if self._is_shared:
            return None
        digests = list_trust_digests(self._config.trust_directory)
        return None if combine_digests(digests) == peer_digest else digests

    def write_file(self, name: str, content: bytes | None) -> str | None:
        path = self._config.trust_directory / name
        try:
            if content is None:
                path.unlink(missing_ok=True)
            else:
                write_file(path, content)
        except PermissionError:
            return f"cannot write to {path.parent}, which must belong to the silo's user"
        return None

    def _store_value(self, field: str) -> None:
        """Raises FedanswerError if the stored file is damaged."""
        trust, values = self._trust, self._values
        if field == "policies" and values.policies:
            self._store_policies(values.policies)
        elif field == "controls" and values.controls:
            with trust.edit_controls() as controls:
                controls.follow_active(values.controls)
        elif field == "saved_ranges" and values.saved_ranges:
            if values.saved_ranges != trust.read_saved_ranges():
                trust.write_saved_ranges(values.saved_ranges)
        elif field == "mark" and values.mark:
            trust.write_mark(values.mark)

    def _store_policies(self, policies: list[SignedPolicy]) -> None:
        """Verify only the new ones."""
        chain = PolicyChain(self._config.get_service_id())
        if (self._config.trust_directory / FILE_NAMES["policies"]).exists():
            chain = self._trust.read_chain(chain.service_id, self._read_keys())
        if len(policies) > chain.version:
            chain.extend(policies)
            self._trust.write_chain(chain)

    def _activate_keys(self) -> None:
        """Reading the chain with the keys also spares the takeover its verification."""
        config, keys = self._config, self._read_keys()
        chain = self._trust.read_chain(config.get_service_id(), keys)
        keys = activate_next_keys(config, chain.current) or keys
        member = chain.current.members_by_name.get(config.member)
        if member and member.signing_key != keys.signing_key:  # No store would accept a takeover.
            message = f"Policy version={chain.version} does not list key_file={config.key_file}"
            raise FedanswerError("invalid_config", f"{message}; copy that of the active silo")

    def _read_keys(self) -> PrivateKeys:
        return PrivateKeys.read(self._config.key_file)
