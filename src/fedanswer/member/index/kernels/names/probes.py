"""Chooses the codes under which a name is looked up, and the partners that their entries need."""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.intrinsics import count_bits, find_lowest_bit, get_columns
from fedanswer.member.index.kernels.names.alignment import MAX_JOINED_WORDS
from fedanswer.member.index.kernels.names.dictionary import (
    AFFIX_LETTERS,
    KEY_BITS,
    KEY_COUNT,
    KEY_SHIFT,
    compute_code,
)
from fedanswer.member.index.kernels.names.layout import MAX_PROBES, TARGET_BITS
from fedanswer.member.index.kernels.names.organizations import is_distinctive
from fedanswer.member.index.kernels.names.words import (
    IDENTICAL,
    INITIAL_SHIFT,
    ONE_EDIT,
    SEVERAL_EDITS,
    SIGNATURE_BITS,
    are_similar,
    compute_signature,
    join_letters,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.names import flags as flag

_MAX_ACRONYM_LETTERS = 4
_MAX_SPLIT_LETTERS = 20


@subroutine
def _get_target_bit(signature: int) -> int:
    return get_first_slot(signature & (1 << SIGNATURE_BITS) - 1, 1 << TARGET_BITS)


@subroutine
def _add_target(name: Struct, signature: int) -> None:
    bit = _get_target_bit(signature)
    name.targets[bit >> 6] |= 1 << (bit & 63)


@subroutine
def _add_probes(name: Struct, word: Struct, tolerance: int, partners: int) -> None:
    """Look `word` up within `tolerance`, beside one of `partners`, or alone if that is empty."""
    has_affixes = tolerance != IDENTICAL and word.length > AFFIX_LETTERS
    for key_kind in range(min(KEY_COUNT if has_affixes else 1, MAX_PROBES - name.probe_count)):
        probe = name.probes[name.probe_count]
        probe.code, probe.tolerance = compute_code(word, key_kind), tolerance
        probe.partners, probe.partner_tolerance = partners, SEVERAL_EDITS if tolerance else ONE_EDIT
        name.probe_count += 1


@subroutine
def _add_respacings(aligner: Struct, name: Struct, index: int, is_alone: bool) -> None:
    """Add word `index` joined with the next ones, and its parts, as in "Clear Water"."""
    word = name.words[index]
    length = word.length
    for last in range(index + 1, min(index + MAX_JOINED_WORDS, name.count)):
        length += name.words[last].length
        joined = join_letters(aligner, word.address, length)
        tolerance = ONE_EDIT if last == index + 1 else IDENTICAL
        _add_target(name, joined.signature)
        _add_probes(name, joined, tolerance, name.core & ~((2 << last) - (1 << index)))
    min_size = 1 if word.length <= _MAX_ACRONYM_LETTERS and not name.is_person else 2
    for size in range(min_size, min(word.length, _MAX_SPLIT_LETTERS)):
        suffix_address = word.address + word.length - size
        _add_target(name, compute_signature(word.address, size))
        _add_target(name, compute_signature(suffix_address, size))
        if is_alone:
            _add_target(name, compute_signature(word.address, 1))
            _add_probes(name, join_letters(aligner, suffix_address, size), IDENTICAL, 1 << index)


@subroutine
def create_probes(aligner: Struct, name: Struct) -> None:
    """Fill the probes of `name`.

    An anchor is looked up with its variants. Another word is looked up only as it is spelled, and
    finds the variants of an anchor that share no key with it.
    """
    name.probe_count = indexed = 0
    for index in range(len(name.targets)):
        name.targets[index] = 0
    for number in range(name.synonym_count):
        _add_target(name, name.synonyms[number].signature)
    for index in range(name.count):
        is_indexed = not name.words[index].flags & (flag.FUNCTION_WORD | flag.FREQUENT_LEGAL_FORM)
        indexed |= is_indexed << index & name.core
    if indexed & ~name.initials:
        indexed &= ~name.initials
    anchors = name.anchors if name.anchors & indexed else indexed
    for index in range(name.count):
        word, partners = name.words[index], name.core & ~(1 << index)
        if name.is_person and index != name.last:
            _add_target(name, compute_signature(word.address, 1))
        if partners & ~name.initials:  # A middle initial identifies nobody.
            partners &= ~name.initials | 1 << name.first
        if (anchors & indexed) >> index & 1:
            _add_probes(name, word, SEVERAL_EDITS if partners else ONE_EDIT, partners)
            if partners and not name.is_person and is_distinctive(name, 1 << index):
                _add_probes(name, word, IDENTICAL, 0)
        elif indexed >> index & 1:
            _add_probes(name, word, IDENTICAL, partners)
    for index in range(name.count):
        _add_respacings(aligner, name, index, count_bits(indexed) == indexed >> index == 1)


@subroutine
def find_bucket(segment: Struct, code: int) -> tuple[int, int]:
    """Return a range of `name_codes` that includes all with the key of `code`."""
    bucket = (code >> KEY_SHIFT) * segment.name_bucket_count >> KEY_BITS
    buckets = get_columns(segment).name_buckets
    return buckets[bucket], buckets[bucket + 1]


@subroutine
def matches_code(probe: Struct, code: int) -> bool:
    """Return whether the word with `code` may be the probe's, or a variant of it."""
    if probe.tolerance == IDENTICAL or (code ^ probe.code) >> KEY_SHIFT:
        return bool(code == probe.code)
    return are_similar(code, probe.code, probe.tolerance)


@subroutine
def find_entry(name: Struct, probe: Struct, entries: Array, start: int, stop: int) -> int:
    """Return the first entry from `start` whose partner may be one of the probe's, or `stop`."""
    if not probe.partners:
        return start
    for position in range(start, stop):
        entry, partners = entries[position], probe.partners
        bit = _get_target_bit(entry)
        if name.targets[bit >> 6] >> (bit & 63) & 1:
            return position
        while partners:
            word, partners = name.words[find_lowest_bit(partners)], partners & partners - 1
            if word.length == 1:
                if not (entry ^ word.signature) >> INITIAL_SHIFT & 31:
                    return position
            elif are_similar(entry, word.signature, min(probe.partner_tolerance, word.length - 2)):
                return position
    return stop
