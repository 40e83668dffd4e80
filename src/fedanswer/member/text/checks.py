"""What a sentence that has a part's terms must also pass. The search kernel runs these checks."""

from enum import IntEnum

from fedanswer.member.text.terms import hash_key

# The terms of its direction, route, unit, city and postal code follow that of an address.
ADDRESS_FIELD_COUNT = 5
EMPTY_ADDRESS_FIELD = hash_key("address_field:")


class TextCheck(IntEnum):
    """The kind of a check. Each kind but NONE has an argument."""

    NONE = 0
    NAME = 1  # It mentions the argument as a name.
    SPELLING = 2  # Whole words have the argument's letters and digits, however they are spaced.
    PREFIX = 3  # A word starts with them.
    ADDRESS = 4  # No field differs from the argument, which holds their terms as uint64.
