import asyncio
import os
from contextlib import closing, suppress
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.common.crypto.symmetric import encrypt_record
from fedanswer.common.errors import ProtocolError, RefusalError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication.client import MAX_PAYLOAD_BYTES, LedgerEntry, OpenedLedger
from fedanswer.member.silo.durable_ledger import DurableLedger
from fedanswer.member.silo.ledger import (
    AccountRecord,
    Dismissal,
    Import,
    LedgerState,
    Reservation,
    Retraction,
    decode_entry,
    encode_entry,
    merge_entries,
    split_entry,
)
from tests.support import expect_error

KEY = bytes(32)

tokens = st.sampled_from([b"1", b"2"])
records = st.builds(AccountRecord, *[st.integers(0, 3)] * 3)
accounts = st.dictionaries(st.sampled_from(["a", "a/x", "a/y"]), records)
entries = st.one_of(
    st.builds(Reservation, tokens, *[st.just(5)] * 3, accounts, st.sampled_from([None, 3])),
    st.builds(Retraction, st.tuples(st.text())),
    st.builds(Import, tokens, st.text(), st.integers(1, 9), tokens, tokens),
    st.builds(Dismissal, st.tuples(tokens)),
)


@settings(deadline=None)
@given(st.lists(entries, max_size=12), st.randoms())
def test_merge_ignores_order_and_duplicates(items, generator):
    shuffled = generator.sample(items * 2, 2 * len(items))
    expected = LedgerState(items)
    merged = LedgerState(decode_entry(encode_entry(entry)) for entry in shuffled)
    partitioned = LedgerState(merge_entries(shuffled, partition_count=3))
    assert partitioned.get_entries(Reservation) == merged.get_entries(Reservation)
    assert len(list(partitioned)) == len(list(merged))
    assert merged.retracted_ids == partitioned.retracted_ids == expected.retracted_ids
    assert len(list(merged)) == len(list(expected))
    assert all(entry in expected for entry in merged if not isinstance(entry, Retraction))


@settings(deadline=None)
@given(entries, st.integers(0, 40), st.binary(min_size=1, max_size=4))
def test_damaged_entry_raises_only_protocol_error(entry, offset, noise):
    payload = bytearray(encode_entry(entry))
    payload[offset : offset + len(noise)] = noise
    with suppress(ProtocolError):
        assert LedgerState().apply_entry(decode_entry(bytes(payload)))


def test_largest_entries_fit_the_store():
    names = [chr(0x10000 + index) * 256 for index in range(2000)]
    reservation = Reservation(KEY, 1, 5, 5, {f"{n}/": AccountRecord(1, 1, 1) for n in names})
    for entry in (reservation, Retraction(tuple(names))):
        sizes = [len(encrypt_record(KEY, "", encode_entry(part))) for part in split_entry(entry)]
        assert max(sizes) <= MAX_PAYLOAD_BYTES


def test_partly_stored_final_counts_free_no_other_account():
    records = {f"a/{index}": AccountRecord(9, 1, 1) for index in range(2000)}
    parts = split_entry(Reservation(KEY, 1, 50, 50, records, len(records)))
    [partial], [complete] = LedgerState(parts[:-1]), LedgerState(parts)
    assert partial.get_record("a/1999").reserved_count == 50
    assert complete.get_record("a/1999").reserved_count == 1
    assert complete.get_record("a/unseen").reserved_count == 0


class MemoryStore:
    def __init__(self):
        self.payloads = []
        self.is_available = True

    async def open_ledger(self, key):
        boot = Boot(1, b"")
        return OpenedLedger(boot, [LedgerEntry(boot, *item) for item in enumerate(self.payloads)])

    async def append_ledger(self, payloads, timeout_s):
        if not self.is_available:
            raise RefusalError("unavailable", "No majority")
        self.payloads.extend(payloads)

    async def checkpoint_ledger(self, payloads):
        self.payloads = list(payloads)


async def boot_ledger(directory, store, appended=(), key=KEY):
    with closing(DurableLedger(directory, key, store)) as ledger:
        _, state = await ledger.recover_state()
        await ledger.append_entries(appended)
    return list(state)


async def test_each_copy_repairs_the_other(tmp_path):
    store, retraction = MemoryStore(), Retraction(("CASE-SECRET",))
    with closing(DurableLedger(tmp_path / "first", KEY, store)) as ledger:
        await ledger.recover_state()
        store.is_available = False
        with pytest.raises(RefusalError):
            await ledger.append_entries([retraction])
    store.is_available = True
    assert await boot_ledger(tmp_path / "first", store) == [retraction]
    assert await boot_ledger(tmp_path / "second", store) == [retraction]
    assert await boot_ledger(tmp_path / "second", MemoryStore()) == [retraction]
    assert b"CASE-SECRET" not in b"".join(store.payloads)


async def test_checkpoint_drops_superseded_top_ups_and_keeps_concurrent_appends(tmp_path):
    store = MemoryStore()
    top_ups = [Reservation(KEY, 1, 5, 5, {"a/x": AccountRecord(n, n, n + 5)}) for n in range(2000)]
    with closing(DurableLedger(tmp_path / "first", KEY, store)) as ledger:
        await ledger.recover_state()
        await ledger.append_entries(top_ups)
        checkpoint = asyncio.create_task(ledger.checkpoint_if_due())
        for index in range(50):
            await ledger.append_entries([Retraction((str(index),))])
        await checkpoint
    assert len(store.payloads) <= 51
    for directory, copy in ((tmp_path / "empty", store), (tmp_path / "first", MemoryStore())):
        reservation, retraction = await boot_ledger(directory, copy)
        assert (reservation, len(retraction.document_ids)) == (top_ups[-1], 50)


@pytest.mark.parametrize("fault", [None, "failed write", "damaged file"])
async def test_checkpoint_keeps_entries_that_have_left_memory(tmp_path, fault):
    store = MemoryStore()
    with closing(DurableLedger(tmp_path / "first", KEY, store)) as ledger:
        await ledger.recover_state()
        with mock.patch("os.pwrite", side_effect=OSError if fault == "failed write" else os.pwrite):
            await ledger.append_entries([Retraction(("early",))])
        await ledger.checkpoint_if_due()
        await ledger.append_entries([Retraction(("late",))] * 2000)
        for path in (tmp_path / "first").iterdir() if fault == "damaged file" else ():
            path.write_bytes(b"")
        await ledger.checkpoint_if_due()
    assert len(store.payloads) == (2001 if fault == "damaged file" else 1)
    [retraction] = await boot_ledger(tmp_path / "empty", store)
    assert sorted(retraction.document_ids) == ["early", "late"]


async def test_unreadable_ledger_is_never_taken_for_an_empty_one(tmp_path):
    await boot_ledger(tmp_path / "first", store := MemoryStore(), [Retraction(("1",))])
    with expect_error("wrong_ledger_key"):
        await boot_ledger(tmp_path / "second", store, key=bytes(range(32)))
