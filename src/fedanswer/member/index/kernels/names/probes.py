"""Chooses the codes under which a name is looked up, and the partners that their entries need."""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.intrinsics import (
    count_bits,
    find_lowest_bit,
    get_columns,
    get_pointer,
)
from fedanswer.member.index.kernels.names.alignment import MAX_JOINED_WORDS
from fedanswer.member.index.kernels.names.dictionary import (
    KEY_BITS,
    KEY_COUNT,
    KEY_SHIFT,
    compute_code,
    get_affix_length,
)
from fedanswer.member.index.kernels.names.layout import MAX_PROBES, TARGET_BITS
from fedanswer.member.index.kernels.names.organizations import is_distinctive
from fedanswer.member.index.kernels.names.signatures import BLOCK_SIZE, match_signatures
from fedanswer.member.index.kernels.names.words import (
    INITIAL_MASK,
    SIGNATURE_BITS,
    SIGNATURE_MASK,
    compute_signature,
    join_letters,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.names import flags as flag

_ANY_VALUE = -(1 << 63), (1 << 63) - 1
_ABBREVIATION_MASK = SIGNATURE_MASK - 0xFFF0  # All but the second to fourth letters.
_MAX_ACRONYM_LETTERS = 4
_MAX_PARTICLE_LETTERS = 3
_MAX_SPLIT_LETTERS = 20


@subroutine
def _locate_target(signature: int) -> tuple[int, int]:
    """Return an index in `name.targets`, and two bits of that element."""
    digest = get_first_slot(signature & SIGNATURE_MASK, 1 << TARGET_BITS + 6)
    return digest >> 12, 1 << (digest & 63) | 1 << (digest >> 6 & 63)


@subroutine
def _add_target(name: Struct, signature: int) -> None:
    index, bits = _locate_target(signature)
    name.targets[index] |= bits


@subroutine
def _get_tolerance(word: Struct) -> int:
    """Return the greatest `estimate_distance` at which a variant of `word` is looked for."""
    return 0 if word.length < 3 else 1 if word.length < 6 else 2 if word.length < 9 else 3


@subroutine
def _add_probes(name: Struct, word: Struct, tolerance: int, partners: int) -> None:
    """Look `word` up within `tolerance`, beside one of `partners`, or alone if that is empty."""
    initials = 0
    for index in range(name.count):
        initials |= (partners >> index & 1) << (name.words[index].signature & INITIAL_MASK)
    # The probe of an anchor itself finds it with another first letter.
    if not partners or (partners & ~name.initials and (tolerance or partners & ~name.anchors)):
        initials = -1
    for index in range(min(2 * KEY_COUNT - 1 if tolerance else 1, MAX_PROBES - name.probe_count)):
        # After the sound come the affixes of a word with one letter fewer, and with one more.
        shorter, longer = get_affix_length(word.length - 1), get_affix_length(word.length + 1)
        affix_length = shorter if index < KEY_COUNT else longer * (longer != shorter)
        if index and not affix_length:
            continue
        probe, key_kind = name.probes[name.probe_count], index % KEY_COUNT + index // KEY_COUNT
        probe.code = compute_code(word, key_kind, affix_length)
        probe.tolerance = min(tolerance, 1 + word.length // 9) if index else tolerance
        probe.partners, probe.initials = partners, initials
        name.probe_count += 1


@subroutine
def _is_particle(aligner: Struct, address: int, length: int) -> bool:
    """Return whether a surname may be split after these letters, as in "O Brien" or "Al Harbi"."""
    if length == 1 or length > _MAX_PARTICLE_LETTERS:
        return length == 1
    return bool(join_letters(aligner, address, length).flags & flag.PARTICLE)


@subroutine
def _add_respacings(aligner: Struct, name: Struct, index: int, is_alone: bool) -> None:
    """Add word `index` joined with the next ones, and its parts, as in "Clear Water"."""
    word = name.words[index]
    length = word.length
    for last in range(index + 1, min(index + MAX_JOINED_WORDS, name.count)):
        length += name.words[last].length
        joined = join_letters(aligner, word.address, length)
        tolerance = 1 if last == index + 1 and not name.initials >> index & 3 else 0
        _add_target(name, joined.signature)
        _add_probes(name, joined, tolerance, name.core & ~((2 << last) - (1 << index)))
    min_size = 1 if word.length <= _MAX_ACRONYM_LETTERS and not name.is_person else 2
    for size in range(min_size, min(word.length, _MAX_SPLIT_LETTERS)):
        suffix_address = word.address + word.length - size
        _add_target(name, compute_signature(word.address, size))
        _add_target(name, compute_signature(suffix_address, size))
        if is_alone:
            _add_target(name, compute_signature(word.address, 1))
            _add_probes(name, join_letters(aligner, suffix_address, size), 0, 1 << index)
        elif name.anchors >> index & 1 and _is_particle(aligner, word.address, word.length - size):
            suffix = join_letters(aligner, suffix_address, size)
            _add_probes(name, suffix, 0, name.core & ~(1 << index))


@subroutine
def create_probes(aligner: Struct, name: Struct) -> None:
    """Fill the probes of `name`.

    An anchor is looked up with its variants. A person's first name, or an organization's next
    rarest word, is looked up as it is spelled. It finds the variants that share no key.
    """
    name.probe_count = indexed = 0
    for index in range(len(name.targets)):
        name.targets[index] = 0
    for number in range(name.synonym_count):
        synonym = name.synonyms[number]
        _add_target(name, compute_signature(synonym.address, synonym.length))
        if name.anchors >> synonym.index & 1:
            partners = name.core & ~(1 << synonym.index)
            _add_probes(name, join_letters(aligner, synonym.address, synonym.length), 0, partners)
    for index in range(name.count):
        is_indexed = not name.words[index].flags & (flag.FUNCTION_WORD | flag.FREQUENT_LEGAL_FORM)
        indexed |= is_indexed << index & name.core
    if indexed & ~name.initials:
        indexed &= ~name.initials
    anchors = name.anchors if name.anchors & indexed else indexed
    other = -1
    for index in range(name.count):
        word, partners = name.words[index], name.core & ~(1 << index)
        if name.is_person and index != name.last:
            _add_target(name, compute_signature(word.address, 1))
        if partners & ~name.initials:  # A middle initial identifies nobody.
            partners &= ~name.initials | 1 << name.first
        if (anchors & indexed) >> index & 1:
            _add_probes(name, word, _get_tolerance(word) if partners else 1, partners)
            if partners and not name.is_person and is_distinctive(name, 1 << index):
                _add_probes(name, word, 0, 0)
        elif indexed >> index & 1 and (
            other < 0 or (not name.is_person and name.shares[index] < name.shares[other])
        ):
            other = index
    if other >= 0:
        _add_probes(name, name.words[other], 0, anchors)
    for index in range(name.count):
        _add_respacings(aligner, name, index, count_bits(indexed) == indexed >> index == 1)


@subroutine
def locate_bucket(segment: Struct, code: int) -> Array:
    """Return a pointer to the element of `name_buckets` for the key of `code`."""
    bucket = (code >> KEY_SHIFT) * segment.name_bucket_count >> KEY_BITS
    bounds: Array = get_pointer(get_columns(segment).name_buckets, bucket)
    return bounds


@subroutine
def find_bucket(segment: Struct, code: int) -> tuple[int, int]:
    """Return a range of `name_codes` that includes all with the key of `code`."""
    bounds = locate_bucket(segment, code)
    return bounds[0], bounds[1]


@subroutine
def match_codes(asked: int, tolerance: int, codes: Array, start: int, stop: int) -> int:
    """Return a bitmap of those of a block of `codes` that are within `tolerance` of `asked`."""
    count, margin = min(stop - start, BLOCK_SIZE), tolerance << SIGNATURE_BITS
    low = (asked & ~SIGNATURE_MASK) - margin if tolerance else asked
    high = (asked | SIGNATURE_MASK) + margin if tolerance else asked
    high = high if high >= 0 else _ANY_VALUE[1]
    if codes[start] > high or codes[start + count - 1] < low:
        return 0
    return int(
        match_signatures(get_pointer(codes, start), count, -1, asked, tolerance, (low, high))
    )


@subroutine
def find_initial(entries: Array, start: int, stop: int, initial: int) -> int:
    """Return the first of a code's entries from `start` whose initial is at least `initial`."""
    while start < stop:
        middle = (start + stop) // 2
        start, stop = (
            (middle + 1, stop) if entries[middle] & INITIAL_MASK < initial else (start, middle)
        )
    return start


@subroutine
def match_entries(name: Struct, probe: Struct, entries: Array, start: int, stop: int) -> int:
    """Return a bitmap of those of a block of `entries` whose partner may be one of the probe's."""
    count, partners, matches = min(stop - start, BLOCK_SIZE), probe.partners, 0
    if not partners:
        return (1 << count) - 1
    targets = get_pointer(name.targets, 0)
    for position in range(count):
        index, bits = _locate_target(entries[start + position])
        matches |= (targets[index] & bits == bits) << position
    while partners:
        word, partners = name.words[find_lowest_bit(partners)], partners & partners - 1
        signature, tolerance = (
            word.signature,
            min(_get_tolerance(word), probe.tolerance + 1),
        )
        mask = INITIAL_MASK if word.length == 1 else SIGNATURE_MASK
        block = get_pointer(entries, start)
        matches |= match_signatures(block, count, mask, signature, tolerance, _ANY_VALUE)
        for position in range(count if word.flags & flag.ENGLISH and not name.is_person else 0):
            is_abbreviation = (
                entries[start + position] & _ABBREVIATION_MASK == signature & INITIAL_MASK
            )
            matches |= is_abbreviation << position
    return matches
