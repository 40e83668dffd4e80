"""The entries of a silo's ledger and how they merge. Sans-IO.

Merging is commutative and idempotent, so the local copy and the stores' copies can be replayed in
any order, with duplicates.
"""

from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple, TypeVar

import msgspec

from fedanswer.protocol.encoding import add_padding, decode_message, encode_message, remove_padding

PADDING_STEP_BYTES = 256
MAX_INTEGER = 2**64 - 1

T = TypeVar("T")


class AccountRecord(NamedTuple):
    """One account in one boot on one day. The greatest `sequence` wins."""

    sequence: int
    charged_count: int
    reserved_count: int


class Reservation(msgspec.Struct, array_like=True, tag=1):
    """Upper bounds on the passages that the boot `boot_key` releases on `day`.

    An account is MEMBER/INVESTIGATOR or MEMBER. One that no entry of the boot lists has its opening
    block. An entry with `is_final` lists exact counts, and replaces all others of its boot and day.
    """

    boot_key: bytes
    day: int
    investigator_block: int
    member_block: int
    accounts: dict[str, AccountRecord]
    is_final: bool = False

    def get_record(self, account: str) -> AccountRecord:
        block = self.investigator_block if "/" in account else self.member_block
        return self.accounts.get(account) or AccountRecord(0, 0, 0 if self.is_final else block)


class Retraction(msgspec.Struct, frozen=True, array_like=True, tag=2):
    """Documents that must never be released again."""

    document_ids: tuple[str, ...]


class Import(msgspec.Struct, frozen=True, array_like=True, tag=3):
    """A batch of documents that the document store committed together with `token`.

    `digest` covers the fingerprints of all documents. `fingerprints` holds all of them for a small
    batch, and otherwise only the first. `run_key` and `batch_index` let an import resume.
    """

    token: bytes
    sequence: int
    source: str
    document_count: int
    digest: bytes
    fingerprints: bytes
    run_key: bytes
    batch_index: int


class Dismissal(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """Imports that are no longer required: they were imported again, or accepted as lost."""

    tokens: tuple[bytes, ...]


Entry = Reservation | Retraction | Import | Dismissal


class _Envelope(msgspec.Struct, array_like=True):
    format_version: Literal[1]
    entry: Entry


def encode_entry(entry: Entry) -> bytes:
    """Encode and pad `entry`. A reservation's size depends on its account names only."""
    content = largest = encode_message(_Envelope(1, entry))
    if isinstance(entry, Reservation):
        accounts = dict.fromkeys(entry.accounts, AccountRecord(*[MAX_INTEGER] * 3))
        largest = encode_message(_Envelope(1, msgspec.structs.replace(entry, accounts=accounts)))
    return add_padding(content, len(largest) + -len(largest) % PADDING_STEP_BYTES)


def decode_entry(payload: bytes) -> Entry:
    """Invert `encode_entry`, or raise ProtocolError."""
    return decode_message(remove_padding(payload), _Envelope).entry


class LedgerState:
    """The merge of a set of entries."""

    def __init__(self, entries: Iterable[Entry] = ()) -> None:
        self._reservations: dict[tuple[bytes, int], Reservation] = {}
        self._immutable_entries: set[Retraction | Import | Dismissal] = set()
        for entry in entries:
            self.apply_entry(entry)

    def apply_entry(self, entry: Entry) -> bool:
        """Merge `entry`, and return whether it changed the state."""
        if isinstance(entry, Reservation):
            return self._apply_reservation(entry)
        is_new = entry not in self._immutable_entries
        self._immutable_entries.add(entry)
        return is_new

    def get_entries(self, entry_type: type[T]) -> list[T]:
        return [entry for entry in self if isinstance(entry, entry_type)]

    def get_required_imports(self) -> list[Import]:
        """Return the imports that the document store must hold, oldest first."""
        dismissed = {token for entry in self.get_entries(Dismissal) for token in entry.tokens}
        required = (entry for entry in self.get_entries(Import) if entry.token not in dismissed)
        return sorted(required, key=lambda entry: (entry.sequence, entry.token))

    def __iter__(self) -> Iterator[Entry]:
        """Yield entries whose merge is this state."""
        yield from self._reservations.values()
        yield from self._immutable_entries

    def _apply_reservation(self, entry: Reservation) -> bool:
        key = (entry.boot_key, entry.day)
        merged = self._reservations.get(key)
        if merged is not None and merged.is_final:
            return False
        if merged is None or entry.is_final:
            self._reservations[key] = msgspec.structs.replace(entry, accounts=dict(entry.accounts))
            return True
        newer = {
            account: record
            for account, record in entry.accounts.items()
            if account not in merged.accounts or record > merged.accounts[account]
        }
        merged.accounts.update(newer)
        return bool(newer)
