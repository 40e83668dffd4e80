"""The entries of a silo's ledger and how they merge. Sans-IO.

Merging is commutative and idempotent, so the local copy and the stores' copies can be replayed in
any order, with duplicates.
"""

from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple, TypeVar

import msgspec

from fedanswer.common.protocol.encoding import (
    add_padding,
    decode_message,
    encode_message,
    remove_padding,
)

PADDING_STEP_BYTES = 256
MAX_ENTRY_ITEMS = 900  # An ID or account name has up to 1,025 bytes, and a payload up to 1 MiB.
MAX_INTEGER = 2**64 - 1

T = TypeVar("T")
Budget = Literal["passages", "lookups"]


class AccountRecord(NamedTuple):
    """One account in one boot on one day. The greatest `sequence` wins."""

    sequence: int
    charged_count: int
    reserved_count: int


class Reservation(msgspec.Struct, array_like=True, tag=1):
    """Upper bounds on the passages that the boot `boot_key` releases on `day`.

    An account is MEMBER/INVESTIGATOR or MEMBER. One that no entry of the boot lists has its opening
    block. A clean stop lists the exact counts of all `final_account_count` accounts, possibly in
    several entries, and all other accounts then have nothing reserved.
    """

    boot_key: bytes
    day: int
    investigator_block: int
    member_block: int
    accounts: dict[str, AccountRecord]
    final_account_count: int | None = None
    budget: Budget = "passages"

    def get_record(self, account: str) -> AccountRecord:
        block = self.investigator_block if "/" in account else self.member_block
        is_final = len(self.accounts) == self.final_account_count
        return self.accounts.get(account) or AccountRecord(0, 0, 0 if is_final else block)


class Retraction(msgspec.Struct, frozen=True, array_like=True, tag=2):
    """Documents that must never be released again."""

    document_ids: tuple[str, ...]


class Import(msgspec.Struct, frozen=True, array_like=True, tag=3):
    """A batch of documents that the document store committed together with `token`.

    `digest` covers the fingerprints of all documents. `fingerprints` holds all of them for a small
    batch, and otherwise only the first. `document_count` is 0 for a batch that changed nothing.
    """

    token: bytes
    source: str
    document_count: int
    digest: bytes
    fingerprints: bytes


class Dismissal(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """Imports that are no longer required: they were imported again, or accepted as lost."""

    tokens: tuple[bytes, ...]


Entry = Reservation | Retraction | Import | Dismissal


class _Envelope(msgspec.Struct, array_like=True):
    format_version: Literal[1]
    entry: Entry


def _split_items(items: tuple[T, ...]) -> Iterator[tuple[T, ...]]:
    for start in range(0, len(items) or 1, MAX_ENTRY_ITEMS):
        yield items[start : start + MAX_ENTRY_ITEMS]


def split_entry(entry: Entry) -> list[Entry]:
    """Return entries that each fit one payload of the store, and together equal `entry`."""
    if isinstance(entry, Reservation):
        parts = _split_items(tuple(entry.accounts.items()))
        return [msgspec.structs.replace(entry, accounts=dict(part)) for part in parts]
    if isinstance(entry, Retraction):
        return [Retraction(part) for part in _split_items(entry.document_ids)]
    if isinstance(entry, Dismissal):
        return [Dismissal(part) for part in _split_items(entry.tokens)]
    return [entry]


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
        self._reservations: dict[tuple[bytes, int, Budget], Reservation] = {}
        self._immutable_entries: set[Import | Dismissal] = set()
        self.retracted_ids: set[str] = set()
        for entry in entries:
            self.apply_entry(entry)

    def apply_entry(self, entry: Entry) -> bool:
        """Merge `entry`, and return whether it changed the state."""
        if isinstance(entry, Reservation):
            return self._apply_reservation(entry)
        if isinstance(entry, Retraction):
            previous_count = len(self.retracted_ids)
            self.retracted_ids.update(entry.document_ids)
            return len(self.retracted_ids) > previous_count
        is_new = entry not in self._immutable_entries
        self._immutable_entries.add(entry)
        return is_new

    def get_entries(self, entry_type: type[T]) -> list[T]:
        return [entry for entry in self if isinstance(entry, entry_type)]

    def get_required_imports(self) -> list[Import]:
        """Return the imports that the document store must hold."""
        dismissed = {token for entry in self.get_entries(Dismissal) for token in entry.tokens}
        return [entry for entry in self.get_entries(Import) if entry.token not in dismissed]

    def __iter__(self) -> Iterator[Entry]:
        """Yield entries whose merge is this state."""
        yield from self._reservations.values()
        yield from self._immutable_entries
        if self.retracted_ids:  # A single retraction is mostly padding, so they are combined.
            yield Retraction(tuple(self.retracted_ids))

    def _apply_reservation(self, entry: Reservation) -> bool:
        key = (entry.boot_key, entry.day, entry.budget)
        merged = self._reservations.get(key)
        if merged is None:
            self._reservations[key] = msgspec.structs.replace(entry, accounts=dict(entry.accounts))
            return True
        newer = {
            account: record
            for account, record in entry.accounts.items()
            if account not in merged.accounts or record > merged.accounts[account]
        }
        merged.accounts.update(newer)
        if merged.final_account_count is None and entry.final_account_count is not None:
            merged.final_account_count = entry.final_account_count
            return True
        return bool(newer)


def merge_entries(entries: Iterable[Entry], partition_count: int) -> Iterator[Entry]:
    """Yield the merge of `entries`, with only one partition of the retracted IDs decoded at a time.

    Millions of strings would hold the GIL while their set grows, and leave the heap fragmented.
    """
    state, partitions = LedgerState(), [bytearray() for _ in range(partition_count)]
    for entry in entries:
        if isinstance(entry, Retraction):
            for item in entry.document_ids:
                partitions[hash(item) % partition_count] += msgspec.json.encode(item) + b"\n"
        else:
            state.apply_entry(entry)
    yield from state
    for lines in filter(None, partitions):
        yield Retraction(tuple(set(msgspec.json.Decoder(str).decode_lines(lines))))
