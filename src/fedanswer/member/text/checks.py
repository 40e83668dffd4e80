"""What a sentence that has a part's terms must also pass. The search kernel runs these checks."""

from enum import IntEnum

from fedanswer.member.text.terms import hash_key

# The term of an address precedes those of its fields, which are the direction, route, unit, state,
# city and postal code. Then comes its house number's. A check's argument adds its street start's.
ADDRESS_FIELD_COUNT, CITY_FIELD = 6, 4
HOUSE_NUMBER_FIELD, STREET_START_FIELD = ADDRESS_FIELD_COUNT, ADDRESS_FIELD_COUNT + 1
CITY_LETTER_BITS, MAX_CITY_LETTERS = 5, 12
EMPTY_ADDRESS_FIELD = hash_key("address_field:")
# It precedes the term of an identifier that omits a masked group, which no lookup may compare.
OMITTED_GROUP_MARKER = hash_key("omitted_group:")


class TextCheck(IntEnum):
    """The kind of a check. Each kind but NONE has an argument."""

    NONE = 0
    NAME = 1  # It mentions the argument as a name.
    SPELLING = 2  # Whole words have the argument's letters and digits, however they are spaced.
    PREFIX = 3  # A word starts with them.
    ADDRESS = 4  # No field differs from the argument, which holds their terms as uint64.
    PHRASE_SPELLING = 5  # As SPELLING, but those words can continue into the adjacent text.
