"""The working memory of the search for one query's subjects."""

from fedanswer.common.protocol.cells import SPELLING_BYTES
from fedanswer.common.protocol.query import MAX_SUBJECT_PARTS, MAX_SUBJECTS
from fedanswer.member.index.kernels.names.layout import MAX_NAME_WORDS, MAX_TEXT_LETTERS, NAME_DTYPE
from fedanswer.member.index.kernels.structs import define_struct

MAX_CONDITION_TERMS = 1 << 12
MAX_CANDIDATES = 1 << 20  # Of one subject in one segment.
MAX_RECORDS = 1 << 16  # Of all subjects of a query.
MAX_FILTERS = 9
FILTERED_WORD_COUNT = 256
MENTION_SLOTS = 1 << 9
MAX_MATCHED_CODES = 1 << 14
MAX_FILTERED_ENTRIES = 128  # A longer range is searched by initial, and only as far as needed.
MAX_PREFETCHED_MENTIONS = 64
MAX_RESTORED_BYTES = 1024  # Twice a sentence's, unless it is one word.

# A phrase's other spacings.
MAX_DIVIDED_LETTERS, MAX_JOINED_WORDS = 24, 3
MAX_SPACINGS = 500  # A word has about four. Their terms must fit in MAX_CONDITION_TERMS.
# A candidate needs this many consecutive terms of a spacing. Its text then confirms the rest.
MIN_RUN_TERMS, MAX_RUN_TERMS = 3, 6
MIN_PART_LETTERS = 3
DIVIDED_PREFIXES = ("e", "x", "co", "re", "un", "de", "on", "in", "up", "my")

# What it means that a record has a condition. The last two are qualifiers.
REQUIRED, EXCLUDED, BIRTH_DATE, ROUTING_NUMBER = range(4)
# How a record ties a qualifier to a part of the subject.
UNOWNED, DOUBTFUL, PLAIN = range(3)
ANY_OWNER = 1 << 2 * MAX_SUBJECT_PARTS  # The subject has no part that such a qualifier belongs to.

# The sentence flag after `QUOTED_IF_MATCHED`: it describes the party of its record's role.
OF_PARTY = 1 << 4
HAS_MASKED_NAME = 1 << 5  # A mention's spelling may have words that the sentence masks.

# The sentences of one passage in which a condition holds, as bytes of the document's record.
HIT_DTYPE = define_struct(start="i4", stop="i4", score="i8", passage="i8")

# One part or exclusion.
CONDITION_DTYPE = define_struct(
    role="i8",
    check="i8",  # A `TextCheck`.
    is_free_text="i8",  # No unquoted sentence confirms it.
    part_bit="i8",  # In a reply.
    number="i8",  # The last nine digits of a qualifier or an account, or ABSENT.
    qualifier_role="i8",  # BIRTH_DATE or ROUTING_NUMBER, even if it is excluded, or else REQUIRED.
    owner_parts="i8",  # The bits of the parts that it qualifies, or ANY_OWNER.
    word_count="i8",
    word_hashes=("i8", MAX_NAME_WORDS),  # Of a name as it was typed, without titles.
    is_short_number="i8",  # See `short_numbers`.
    term_count="i8",
    letter_count="i8",
    possessive_count="i8",  # Of the further `letters`, which repeat them with each possessive "s".
    passage_count="i8",  # A bound on the passages of the current segment that have a phrase.
    # Its best occurrence in the current record. `cost` is NO_MATCH if there is none.
    cost="i8",
    party_cost="i8",  # The least among its occurrences in a sentence with OF_PARTY.
    share="f8",  # Of people whom that occurrence fits by chance.
    reasons="i8",
    is_whole="i8",
    ownership="i8",  # The greatest among the current record's qualifiers that contradict it.
    hit=HIT_DTYPE,
    name=NAME_DTYPE,
    # Alternative phrases, each of which ends with a zero term, and their indexes in the segment.
    terms=(define_struct(hash="i8", index="i8"), MAX_CONDITION_TERMS),
    letters=("u1", MAX_TEXT_LETTERS),  # What `check` looks for.
)

SPACINGS_DTYPE = define_struct(
    term_count="i8",
    phrase_count="i8",
    run_count="i8",
    remaining_count="i8",  # Of MAX_SPACINGS.
    own_stops=("i8", MAX_NAME_WORDS),  # For each word, into `own_terms`.
    own_terms=("i8", MAX_NAME_WORDS * MAX_RUN_TERMS),
    run_offsets=("i8", MAX_NAME_WORDS),  # Of the `runs` that end with each word, its own first.
    path=("i8", MAX_NAME_WORDS + 1),  # The `runs` of a phrase, from its end.
    phrase=("i8", 3 * MAX_RUN_TERMS),
    key=("u1", 48),
    runs=(  # The terms of the words from `start` on, joined or divided.
        define_struct(start="i8", count="i8", terms=("i8", MAX_RUN_TERMS)),
        MAX_SPACINGS + MAX_NAME_WORDS + MAX_DIVIDED_LETTERS**2,
    ),
    digests=("i8", MAX_SPACINGS + 2),  # Of the phrases in `terms`.
    terms=("i8", MAX_CONDITION_TERMS),
)

# A document that matches a subject.
RECORD_DTYPE = define_struct(
    key="i8",  # See `grades`.
    document="i8",
    passage="i8",  # That of the first hit.
    subject="i4",
    reasons="i4",
    parts="i4",
    score="i4",  # The pattern's terms in its passage, plus those in its sentence.
    is_newest="u1",  # Of the subject's best rank.
    is_best="u1",
    party_parts="u1",  # The required parts that fit the record's own party best.
    is_cited="u1",
    has_best_rank="u1",
    is_in_window="u1",  # Relevance orders only the first records of a subject.
    hit_count="i4",
    hits=("i4", 2 * MAX_SUBJECT_PARTS),  # Starts and stops.
    spelling=("u1", SPELLING_BYTES),
)

SUBJECT_DTYPE = define_struct(
    population="i8",
    is_quoting="i8",
    searches_masked_values="i8",
    omission="i8",
    remaining_work="i8",  # In units of about a nanosecond.
    is_corrupt="i8",  # A block of records failed its checksum.
    condition_count="i8",
    name_count="i8",  # Of required names.
    has_person="i8",
    is_ambiguous="i8",  # Strangers can share all of its required parts.
    needs_qualifier="i8",
    is_sampled="i8",  # It is a name so common that its records are only counted.
    reasons="i8",  # Of every record.
    required_parts="i8",
    qualifier_parts="i8",
    name_parts="i8",  # The bits of its required names, and of its required accounts.
    account_parts="i8",
    reads_qualifiers="i8",  # It has one, or excludes one.
    spelled_part="i8",  # The bit of its first name.
    # The shares of people that its names, its other parts and its qualifiers fit at best.
    name_share="f8",
    value_share="f8",
    qualifier_share="f8",
    # Its records so far: the `capacity` best are `records[start:stop]`.
    capacity="i8",
    start="i8",
    stop="i8",
    weakest="i8",
    min_key="i8",  # What a record must exceed to join them.
    max_key="i8",  # A bound on any key, without its day.
    removed_key="i8",
    removed_document="i8",
    best=RECORD_DTYPE,
    record=RECORD_DTYPE,  # The one that is being graded.
    has_routing_number="i8",  # That record labels one, whoever owns it.
    # The search of the current segment.
    driver="i8",  # The condition whose postings give the candidates.
    serial="i8",  # It differs for each dictionary lookup of this thread.
    candidate_count="i8",
    has_hints="i8",
    has_all_mentions="i8",  # The lookup in the dictionary has finished.
    has_whole_mentions="i8",
    loaded_document="i8",
    loaded_address="i8",
    restored_text=("u1", MAX_RESTORED_BYTES),  # A sentence, with the masked names that were asked.
    person_marker="i8",  # Term indexes.
    mention_marker="i8",
    qualifier_marker="i8",
    doubtful_marker="i8",
    filters=("i8", MAX_FILTERS),  # The addresses of bitmaps.
    filtered_words=("i8", FILTERED_WORD_COUNT),  # A part of their intersection.
    queue_length="i8",
    queue=("i4", 128),  # Passages that may become candidates.
    matched_mentions=("i8", 64),  # A Bloom filter of the terms that mention the driver.
    graded_mentions=("i8", MENTION_SLOTS),  # Serials and terms, so that few are graded twice.
    matched_codes=(define_struct(probe="i4", row="i4", is_kept="i8"), MAX_MATCHED_CODES),
    block_entries=("i8", 2 * MAX_FILTERED_ENTRIES),
    block_codes=("i4", 2 * MAX_FILTERED_ENTRIES),  # Their indexes in `matched_codes`.
    prefetched_count="i8",
    prefetched_mentions=("i4", MAX_PREFETCHED_MENTIONS),  # Term indexes.
    conditions=(CONDITION_DTYPE, 2 * MAX_SUBJECT_PARTS),
)

# The records of one document, which are consecutive in `workspace.heap`.
DOCUMENT_DTYPE = define_struct(key="i8", priority="i8", coverage="i8", start="i4", stop="i4")
HEAP_DTYPE = define_struct(key="i8", value="i8")
RESULTS_DTYPE = define_struct(
    record_count="i8",
    truncated_subjects="i8",  # A bitmap of those that may have more records than were kept.
    counts=("i8", 2 * MAX_SUBJECTS),  # Of each subject's possible and full matches.
    cells=("i8", MAX_SUBJECTS),  # The record that the reply describes, or ABSENT.
    records=(RECORD_DTYPE, MAX_RECORDS),
    documents=(DOCUMENT_DTYPE, MAX_RECORDS),
)
