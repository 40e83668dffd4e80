from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.common.crypto.symmetric import encrypt_record
from fedanswer.common.errors import ProtocolError
from fedanswer.common.replication.streams import MAX_PAYLOAD_BYTES
from fedanswer.member.silo.ledger.entries import (
    AccountRecord,
    Control,
    Dismissal,
    Import,
    LedgerState,
    LogAnchor,
    Manifest,
    Reservation,
    Retraction,
    decode_entry,
    encode_entry,
    split_entry,
)

KEY = bytes(32)

tokens = st.sampled_from([b"1", b"2"])
records = st.builds(AccountRecord, *[st.integers(0, 3)] * 3)
accounts = st.dictionaries(st.sampled_from(["a", "a/x", "a/y"]), records)
entries = st.one_of(
    st.builds(Reservation, tokens, *[st.just(5)] * 3, accounts, st.sampled_from([None, 3])),
    st.builds(Retraction, st.tuples(st.text())),
    st.builds(Import, tokens, st.text(), st.integers(1, 9), tokens, tokens),
    st.builds(Dismissal, st.tuples(tokens)),
    st.builds(Control, st.just("pause"), st.integers(0, 2), st.booleans()),
    st.builds(LogAnchor, st.just("file"), st.integers(0, 2), tokens, st.just(1.0), st.just(2.0)),
    st.builds(
        Manifest, tokens, st.tuples(st.tuples(st.just(0), tokens, st.just(9), st.booleans()))
    ),
)


@settings(deadline=None)
@given(st.lists(entries, max_size=12), st.randoms())
def test_merge_ignores_order_and_duplicates(items, generator):
    shuffled = generator.sample(items * 2, 2 * len(items))
    expected = LedgerState(items)
    merged = LedgerState(decode_entry(encode_entry(entry)) for entry in shuffled)
    assert (merged.retracted_ids, merged.segments) == (expected.retracted_ids, expected.segments)
    for entry_type in (Reservation, Import, Dismissal, Control, LogAnchor):
        actual, expected_entries = merged.get_entries(entry_type), expected.get_entries(entry_type)
        assert len(actual) == len(expected_entries)
        assert all(entry in expected_entries for entry in actual)
    assert not any(map(LedgerState(merged).apply_entry, items))


@settings(deadline=None)
@given(entries, st.integers(0, 40), st.binary(min_size=1, max_size=4))
def test_damaged_entry_raises_only_protocol_error(entry, offset, noise):
    payload = bytearray(encode_entry(entry))
    payload[offset : offset + len(noise)] = noise
    with suppress(ProtocolError):
        LedgerState().apply_entry(decode_entry(bytes(payload)))


def test_largest_entries_fit_the_store():
    names = [chr(0x10000 + index) * 256 for index in range(2000)]
    reservation = Reservation(KEY, 1, 5, 5, {f"{n}/": AccountRecord(1, 1, 1) for n in names})
    for entry in (reservation, Retraction(tuple(names))):
        sizes = [len(encrypt_record(KEY, "", encode_entry(part))) for part in split_entry(entry)]
        assert max(sizes) <= MAX_PAYLOAD_BYTES


def test_partly_stored_final_counts_free_no_other_account():
    records = {f"a/{index}": AccountRecord(9, 1, 1) for index in range(8000)}
    parts = list(split_entry(Reservation(KEY, 1, 50, 50, records, len(records))))
    [partial], [complete] = LedgerState(parts[:-1]), LedgerState(parts)
    assert partial.get_record("a/7999").reserved_count == 50
    assert complete.get_record("a/7999").reserved_count == 1
    assert complete.get_record("a/unseen").reserved_count == 0


def test_only_opening_records_are_not_padded_to_the_largest():
    def measure_size(record):
        accounts = {f"a/{index}": record for index in range(1000)}
        return len(encode_entry(Reservation(KEY, 1, 50, 500, accounts)))

    top_ups = [AccountRecord(1, 0, 50), AccountRecord(1, 0, 0), AccountRecord(1, 2**40, 2**41)]
    (top_up_size,) = set(map(measure_size, top_ups))
    assert measure_size(AccountRecord(0, 0, 50)) < top_up_size / 2


@pytest.mark.parametrize(
    ("account_counts", "expected_days"),
    [([1] * 12, range(3, 12)), ([5000] * 12, [10, 11]), ([5000] * 6 + [0] * 6, range(5, 12))],
    ids=["small", "large", "wrong_clock"],
)
def test_earlier_days_are_kept_until_they_hold_many_accounts(account_counts, expected_days):
    state = LedgerState(
        Reservation(b"", day, 5, 5, {f"a/{n}": AccountRecord(1, 0, 5) for n in range(count)})
        for day, count in enumerate(account_counts)
    )
    state.discard_old_reservations(11)
    assert [entry.day for entry in state.get_entries(Reservation)] == list(expected_days)
