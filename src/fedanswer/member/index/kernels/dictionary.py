"""Linear-probing hash tables for terms and references. A slot holds an index or ABSENT."""

import numpy as np

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, get_columns
from fedanswer.member.index.kernels.layout import ABSENT, Array


@subroutine
def get_first_slot(key: int, slot_count: int) -> int:
    """Return the slot at which the probe sequence of `key` starts."""
    mixed = np.uint64(key) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(33)
    return int(np.int64(mixed) * slot_count >> 31)


@subroutine
def find_term_slot(slots: Array, slot_count: int, hashes: Array, term: int) -> int:
    """Return the slot that holds the index of `term` in `hashes`, or else an empty slot."""
    slot = get_first_slot(term, slot_count)
    while slots[slot] != ABSENT and np.int64(hashes[slots[slot]]) != term:
        slot = slot + 1 if slot + 1 < slot_count else 0
    return slot


@kernel
def intern_terms(terms: Array, slots: Array, vocabulary: Array, indexes: Array) -> int:
    """Write the distinct `terms` to `vocabulary`, and their `indexes` in it. Return their count."""
    count = 0
    for position in range(len(terms)):
        slot = find_term_slot(slots, len(slots), vocabulary, terms[position])
        if slots[slot] == ABSENT:
            slots[slot], vocabulary[count] = count, terms[position]
            count += 1
        indexes[position] = slots[slot]
    return count


@kernel
def fill_slots(keys: Array, slots: Array) -> None:
    """Insert the index of each of `keys` into `slots`, which must be longer."""
    for index in range(len(keys)):
        slot = get_first_slot(keys[index], len(slots))
        while slots[slot] != ABSENT:
            slot = slot + 1 if slot + 1 < len(slots) else 0
        slots[slot] = index


@kernel
def find_documents(segments: Array, references: Array, locations: Array, digests: Array) -> None:
    """Write the location and digest of each live document whose `locations` element is ABSENT."""
    for segment in segments:
        columns, slot_count = get_columns(segment), segment.reference_slot_count
        is_live = cast_address(segment.live_documents_address, np.uint8)
        for row in range(len(references)):
            slot = get_first_slot(references[row, 0], slot_count)
            while locations[row] == ABSENT and columns.reference_slots[slot] != ABSENT:
                document = columns.reference_slots[slot]
                if (
                    columns.references[3 * document] == references[row, 0]
                    and columns.references[3 * document + 1] == references[row, 1]
                    and columns.references[3 * document + 2] == references[row, 2]
                    and is_live[document]
                ):
                    locations[row] = segment.location | document
                    digests[row] = columns.digests[document]
                slot = slot + 1 if slot + 1 < slot_count else 0


@kernel
def mark_live_passages(is_live: Array, passage_documents: Array, bitmap: Array) -> int:
    """Set the bit of each passage whose document `is_live`, and return their count."""
    count = 0
    for index in range(len(passage_documents)):
        bit = np.int64(is_live[passage_documents[index]])
        bitmap[index >> 6] |= bit << (index & 63)
        count += int(bit)
    return count
