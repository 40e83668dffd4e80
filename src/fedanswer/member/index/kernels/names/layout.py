"""The working memory in which names are read and compared."""

from fedanswer.member.index.kernels.structs import define_struct

MAX_NAME_WORDS = 16
MAX_WORD_LETTERS = 62  # Of a word that can match in another spelling.
MAX_EDITED_LENGTH = 20  # Of a word whose neighbours in the census are counted.
MAX_TEXT_WORDS = 1024
MAX_TEXT_LETTERS = 1 << 14
MAX_SYNONYMS = 256
MAX_PROBES = 512
TARGET_BITS = 12

# A mention's cost is the sum of its differences from the name. From LOOSE on, it is only a lead.
EXACT, MINOR, CLOSE, LOOSE = 0, 1, 2, 5
DISTANT = 9  # A spelling that counts only if two other words agree.
UNCONFIRMED = 99  # Words that may be no address. No other part makes them a match.
NO_MATCH = 100

WORD_DTYPE = define_struct(
    flags="i8",  # See `member.names.flags`.
    address="i8",  # Of its lower-case ASCII letters, which directly follow the previous word's.
    length="i8",
    hash="i8",
    signature="i8",  # See `words.compute_signature`.
    letter_set="i8",
    row="i8",  # The address of its row in the name table. That of an unlisted word is all zeros.
    start="i4",  # Bytes of the source.
    end="i4",
    sentence="i8",  # The number of sentence marks before it.
    sound="i8",  # The hash of its consonants.
    sound_prefix="i8",
    plain_length="i8",
    plain_letters=("u1", MAX_WORD_LETTERS + 2),  # Without those that are silent.
    costs=("u1", MAX_NAME_WORDS),  # In the role of each word of the asked name.
)
TEXT_DTYPE = define_struct(
    table="i8",  # The address of the name table.
    count="i8",
    words=(WORD_DTYPE, MAX_TEXT_WORDS),
    letters=("u1", MAX_TEXT_LETTERS),
)

# An asked name. A person's given names come first. Sets of its words are bitmaps.
NAME_DTYPE = define_struct(
    is_person="i8",
    count="i8",
    core="i8",  # The words that identify it.
    first="i8",  # Of those.
    last="i8",
    initials="i8",  # The words of one letter.
    anchors="i8",  # A person's surnames, or an organization's rarest words.
    rarest="i8",
    generation="i8",  # The hash of a word such as "Jr", or 0.
    has_legal_form="i8",
    share="f8",  # Of people or organizations who have exactly this name.
    shares=("f8", MAX_NAME_WORDS),
    variant_shares=("f8", MAX_NAME_WORDS),  # Negative until they are needed.
    sources=("i8", MAX_NAME_WORDS),  # Each word's index in the name as it was typed.
    words=(WORD_DTYPE, MAX_NAME_WORDS),
    letters=("u1", MAX_NAME_WORDS * (MAX_WORD_LETTERS + 2)),
    misspellings=("i8", 8),  # Hashes of words that were looked up. Bit 0: it is established.
    synonym_count="i8",
    probe_count="i8",
    targets=("i8", 1 << TARGET_BITS - 6),  # A Bloom filter of the signatures of exact partners.
    probes=(
        define_struct(code="i8", tolerance="i8", partners="i8", initials="i8"),
        MAX_PROBES,
    ),
    synonyms=(
        define_struct(hash="i8", address="i8", length="i8", index="i4", cost="i4"),
        MAX_SYNONYMS,
    ),
)

# A name in a text, from word `start` to `stop`.
MENTION_DTYPE = define_struct(
    cost="i8",
    share="f8",  # Of people whose names match at least as well.
    reasons="i8",
    start="i8",
    stop="i8",
    is_whole="i8",  # It has every word of the name.
    misspelling="i8",  # The index of the word that is read as a typing error, or -1.
)
ALIGNER_DTYPE = define_struct(
    # Consecutive words of the name, the consecutive words of `text` for them, and the cost.
    link_count="i8",
    links=(
        define_struct(index="i8", asked="i8", start="i8", stop="i8", cost="i8"),
        MAX_NAME_WORDS + 1,
    ),
    mention=MENTION_DTYPE,  # That of `links`.
    best=MENTION_DTYPE,
    joined=WORD_DTYPE,  # Several words as one, or a part of a word.
    edit_hashes=("i8", (MAX_EDITED_LENGTH + 1) * (2 * 26 + 2)),
    text=TEXT_DTYPE,
)
