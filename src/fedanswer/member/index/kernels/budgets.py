"""Applies both daily budgets to the buffer of a batch (`member.silo.release.budgets`).

`entries` has the rows PASSAGES and LOOKUPS. The PASSAGES entry of a repeated call is exempt.
"""

from fedanswer.member.index.kernels.accounts import (
    NO_ROOM,
    admit_entries,
    charge_entries,
    has_room,
)
from fedanswer.member.index.kernels.compiler import short_kernel
from fedanswer.member.index.kernels.intrinsics import get_fields
from fedanswer.member.index.kernels.layout import Array

PASSAGES, LOOKUPS = range(2)


@short_kernel
def admit_queries(
    batch: Array,
    entries: Array,
    askers: bytes,
    bulk_flags: bytes,
    lookup_sequence: int,
    passage_accounts: Array,
    passage_slots: Array,
    passage_names: Array,
    lookup_accounts: Array,
    lookup_slots: Array,
    lookup_names: Array,
) -> int:
    """Charge the lookups, and limit the search to what both budgets allow. Return their flags.

    NO_ROOM means that nothing has changed.
    """
    fields, passages, lookups = get_fields(batch), entries[PASSAGES], entries[LOOKUPS]
    passage_table = passage_accounts, passage_slots, passage_names
    lookup_table, count = (lookup_accounts, lookup_slots, lookup_names), fields.query_count
    if not (has_room(passage_table, askers, count) and has_room(lookup_table, askers, count)):
        return NO_ROOM
    for index, entry in enumerate(passages):
        entry.max_count = 0 if entry.is_exempt else fields.max_finding_counts[index]
    flags = admit_entries(passage_table, askers, passages, bulk_flags)
    if fields.total_lookup_count[0]:
        for index, entry in enumerate(lookups):
            if not (passages[index].is_exempt or passages[index].refused_count):
                entry.count = entry.max_count = fields.lookup_counts[index]
                entry.optional_count = fields.shape_lookup_counts[index]
        flags |= admit_entries(lookup_table, askers, lookups, bulk_flags)
        for entry in lookups:
            if entry.refused_count:  # It must not make a top-up due.
                entry.max_count = entry.optional_count = 0
        flags |= charge_entries(lookup_accounts, lookups, bulk_flags, lookup_sequence)
    for index, entry in enumerate(lookups):
        fields.is_active[index] &= not (entry.refused_count or passages[index].refused_count)
        is_paid = entry.optional_count == fields.shape_lookup_counts[index]
        fields.searches_masked_values[index] &= is_paid or passages[index].is_exempt != 0
    return flags


@short_kernel
def charge_passages(
    batch: Array, entries: Array, bulk_flags: bytes, sequence: int, accounts: Array
) -> int:
    """Charge a passage for each finding, and return the flags of `charge_entries`."""
    for index, entry in enumerate(entries[PASSAGES]):
        entry.count = get_fields(batch).finding_counts[index]
    return charge_entries(accounts, entries[PASSAGES], bulk_flags, sequence)
