"""The flags of a word, and the layout of the table that compiled code reads them from."""

# Of the word's spelling. A word that the table lacks has none of them.
ORDINARY = 1 << 0  # `Frequencies.is_ordinary`
ENGLISH = 1 << 1  # `Frequencies.is_word`
NON_NAME = 1 << 2  # It has a digit, or is English and not a frequent name.
CENSUS_NAME = 1 << 3
FREQUENT_NAME = 1 << 4
GIVEN_NAME = 1 << 5  # It is mostly a given name.
FUNCTION_WORD = 1 << 6  # It is so frequent that only title case within a sentence marks a name.
NEEDS_CAPITAL = 1 << 7  # In lower case, it starts no mention.
PARTICLE = 1 << 8
HONORIFIC = 1 << 9
GENERATION = 1 << 10
DEGREE = 1 << 11
NAME_LABEL = 1 << 12  # As in "Last name: Munoz, First name: Jose".
VALUE_LABEL = 1 << 13  # As "DOB" is. It is never part of a name.
CONNECTOR = 1 << 14  # As "of" is.
AND = 1 << 15  # "Or" has it too.
LEGAL_FORM = 1 << 16
FREQUENT_LEGAL_FORM = 1 << 17
ABBREVIATION = 1 << 18
ALIAS_LABEL = 1 << 19  # As "aka" is.
SYNONYM_SHIFT = 20  # In the table, the higher bits are the index of the word's synonym list.

# Of its characters.
HAS_LOWER = 1 << 20
HAS_UPPER = 1 << 21
HAS_DIGIT = 1 << 22
HAS_UNCASED = 1 << 23
UNSPACED = 1 << 24  # In a script without spaces, each character is a word.
WORD_CHARACTER = HAS_LOWER | HAS_UPPER | HAS_DIGIT | HAS_UNCASED

# Of the characters between the previous word and this one.
SPACE = 1 << 25
HYPHEN = 1 << 26
PERIOD = 1 << 27
COMMA = 1 << 28
DIVIDER = 1 << 29  # A comma, slash, vertical bar or line break.
COLON = 1 << 30
TERMINATOR = 1 << 31
AMPERSAND = 1 << 32
QUOTE = 1 << 33  # Or an opening parenthesis.
APOSTROPHE = 1 << 34
ASTERISK = 1 << 35
SYMBOL = 1 << 36  # Any other character.
SEPARATOR = (SYMBOL << 1) - SPACE
# In the table, a character's higher bits are the length and offset of its transliteration.
LETTER_COUNT_SHIFT, LETTER_OFFSET_SHIFT = 37, 40
MAX_CHARACTER_LETTERS = 7

# Derived from those.
LOWER_CASE = 1 << 37
UPPER_CASE = 1 << 38
TITLE_CASE = 1 << 39
FULL_STOP = 1 << 40  # A period and a space precede the word.
ADJACENT = 1 << 41  # Only spaces, or only a hyphen, precede it.
PROSE = 1 << 42  # It is ordinary and in lower case.
IN_MENTION = 1 << 43
HAS_SOUND = 1 << 44  # Its `sound`, `sound_prefix` and `plain_letters` are filled.
POSSESSIVE = 1 << 45  # Its letters omit a final "'s".

# In a stored mention, this byte precedes a word that starts a sentence.
SENTENCE_MARK = 0x1E

# A row is a word's hash and index term as int64, its shares of given names, surnames and English
# words as float32, and its flags as uint32. Rows are in a linear-probing hash table.
ROW_BYTES, ROW_COUNT, ROW_SHIFT = 32, 1 << 19, 44
GIVEN_NAME_SHARE, SURNAME_SHARE, WORD_SHARE, ROW_FLAGS = range(4, 8)
SEVERAL_TERMS = -1  # The term of a word that is indexed with others. That of a stop word is 0.
HASH_MULTIPLIER = 0x2545F4914F6CDD1D
LAST_CHARACTER = 0x20000  # It stands for all later code points.
# Byte offsets in the table, which starts with the rows.
CENSUS_FILTER_OFFSET = ROW_BYTES * ROW_COUNT  # A bitmap of the high bits of census names' hashes.
CENSUS_FILTER_SHIFT = 42
CHARACTERS_OFFSET = CENSUS_FILTER_OFFSET + (1 << 60 - CENSUS_FILTER_SHIFT)  # int64
SYNONYM_BOUNDS_OFFSET = CHARACTERS_OFFSET + 8 * (LAST_CHARACTER + 1)  # int64
SYNONYM_LIST_COUNT = 1 << 32 - SYNONYM_SHIFT
STRINGS_OFFSET = SYNONYM_BOUNDS_OFFSET + 8 * SYNONYM_LIST_COUNT
