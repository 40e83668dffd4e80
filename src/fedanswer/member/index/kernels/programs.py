"""The format of a subject's program, an array of int64 that `kernels.subjects` evaluates.

A program is a header and then its conditions. A condition is a header, the terms and then the flags
of a name's probe, and phrases, each of which ends with a zero. It holds where any of those does.
"""

# Indexes in a program's header.
SIZE = 0  # Of the whole program, or of the whole condition.
CAPACITY = 1  # The number of best candidates to return.
ORDER = 2
MAX_WORK = 3  # In units of about a nanosecond.
CONDITION_COUNT = 4
# Once this many passages are searched, only a qualifier can displace one of CAPACITY candidates.
SAMPLE_SIZE = 5
PROGRAM_HEADER_SIZE = 6

# Indexes in a condition's header, which starts with SIZE.
FOUND_COST, ABSENT_COST = 1, 2  # What the condition adds to a record's cost.
WAIVERS = 3  # A bitmap of earlier conditions. If one of them holds, this one adds no cost.
ENTRY_COUNT = 4  # The number of the probe's terms.
# See `NameProbe.word_fields`.
WORD_COUNT, ANCHOR_WORDS, PARTNER_WORDS, REQUIRED_WORDS, INITIALS = range(5, 10)
CONDITION_HEADER_SIZE = 10

# A record's cost is the spelling cost of its names, plus multiples of COST_UNIT.
COST_UNIT = 16
REJECTION_COST = 1 << 14

# Candidates are ordered by their conditions' costs, then by one of these, and then by date.
BY_SPELLING, BY_DATE, BY_SCORE = range(3)
