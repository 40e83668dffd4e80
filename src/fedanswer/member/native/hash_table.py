"""A linear-probing table of words and phrases, which native code reads."""

from fedanswer.member.native.structs import Rows, Struct, define_fields

_KEY_MASK = (1 << 55) - 1  # Only a product's low bits count, so both modes of execution agree.


@define_fields
class Entry(Struct):
    """A slot, with the hash of a word or phrase, or else zeros."""

    key: int
    flags: int
    number: int


def extend_key(key: int, character: int) -> int:
    """Return the key of a text that has the letter, digit or space `character` appended."""
    return (131 * key + (character | 0x20)) & _KEY_MASK


def combine_keys(left: int, right: int) -> int:
    """Return the key of an ordered pair of keys."""
    return ((left ^ left >> 27) * 0x2545F4914F6CDD1D ^ right) & _KEY_MASK


def find_slot(entries: Rows[Entry], slot_count: int, key: int) -> Entry:
    """Return the entry of `key`, or else its empty slot. `slot_count` is a power of two."""
    slot = ((key ^ key >> 28) & 0xFFFFFFF) * 0x9E3779B1 >> 19 & slot_count - 1
    while entries[slot].key != key and entries[slot].key != 0:
        slot = (slot + 1) & slot_count - 1
    return entries[slot]
