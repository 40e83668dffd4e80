"""The constants and records that the scanner shares with its callers."""

from fedanswer.member.native.hash_table import Entry
from fedanswer.member.native.structs import Buffer, Rows, Struct, define_fields

# The scanner reads one byte for each character. An accented Latin letter is its ASCII letter.
FOREIGN_LETTER = 0x80  # The first of the bytes for Greek and Cyrillic, which a domain may have.
FOREIGN_LETTER_COUNT = 0x70
OTHER_LETTER, CURRENCY_SIGN, BULLET, OTHER_SYMBOL, IDEOGRAPHIC_PERIOD = range(0xF0, 0xF5)

# The kinds of values. IDENTIFIER is any other run of groups that has a digit, however short.
IDENTIFIER, ACCOUNT, ROUTING_NUMBER, PHONE, BIRTH_DATE, LAST_FOUR = range(6)
DATE, AMOUNT, EMAIL, URL, IP, HANDLE, ADDRESS = range(6, 13)
MIN_AMOUNT_DIGITS, MAX_AMOUNT_DIGITS = 3, 7  # Of a bare number that may be an amount.
TAX_ID_LENGTH = 9
BANK_CODE_LENGTH = 6  # A sort code's, but also a one-time code's.
MIN_PIN_LENGTH = 3
MIN_RUN_LENGTH = 13  # However it is divided in two, one part is a complete number.
MIN_CARD_LENGTH, MAX_CARD_LENGTH = 13, 19

# What a part of a query is charged for.
NO_LOOKUP = 0
# It can reach a value that is masked only for its shape. Without budget, it searches the rest.
OPTIONAL_LOOKUP = 1
REQUIRED_LOOKUP = 2  # It asks for a masked value. Without budget, its query is refused.
# It finds its account without a charge, unless a record groups the digits differently. It is an
# OPTIONAL_LOOKUP in a query that searches masked values, and NO_LOOKUP in any other.
REGROUPING_LOOKUP = 3

# The kinds of hints: rare spans that a reader in Python decides.
ADDRESS_HINT, SPELLING_HINT, PATH_HINT, IPV6_HINT, DOCUMENT_HINT = range(5)
PERIOD_HINT = 5  # It ends a sentence without a space, so no value includes it.

# The bits of `Workspace.cues`. Without one, the text has nothing that its rules could match.
CARD_CUE = 1 << 0  # A card's length or groups.
ZIP_CODE_CUE = 1 << 1  # Five digits.
TURN_PREFIX_CUE = 1 << 2  # A turn's time or speaker's number, which may interrupt a value.
DURATION_CUE = 1 << 3  # "(12s)"
SLASHED_LABEL_CUE = 1 << 4  # "p/w"
ASSIGNMENT_CUE = 1 << 5  # A field's separator, other than a colon or a symbol outside ASCII.
NAME_FIELD_CUE = 1 << 6  # "Last name:"
# The topic model misses a statement whose bounds it does not know.
RUN_ON_WORDS = 40

# A dictionary entry's flags. The low bits are the kinds of labels.toml, in this order.
LABEL_KINDS = (
    *("account", "routing_number", "phone", "birth_date", "last_four", "reference"),
    *("card", "tax_id", "pin", "code", "identifier", "address", "identity_document", "id"),
    *("password", "login", "security_answer", "diagnosis"),
)
ACCOUNT_LABEL, ROUTING_LABEL, PHONE_LABEL, BIRTH_LABEL, LAST_FOUR_LABEL = (1 << i for i in range(5))
REFERENCE_LABEL, CARD_LABEL, TAX_ID_LABEL, PIN_LABEL, CODE_LABEL = (1 << i for i in range(5, 10))
PASSWORD_LABEL = 1 << LABEL_KINDS.index("password")
PUBLIC_LABELS = ACCOUNT_LABEL | ROUTING_LABEL | PHONE_LABEL | REFERENCE_LABEL
ANY_LABEL = (1 << len(LABEL_KINDS)) - 1
TELLING = 1 << 22  # A noun after it may be its listener: "told employee 483920".
REPLACEMENT = 1 << 23  # It stands for the previous label: "old PIN 4839, new 7712".
PHRASE_PREFIX = 1 << 24  # A longer entry starts with it.
LABEL_LINK = 1 << 25  # It may stand between a label and its value.
COPULA = 1 << 26
CONJUNCTION = 1 << 27
DETERMINER = 1 << 28
LIST_WORD = 1 << 29  # It joins two numbers under one label.
APPROXIMATION = 1 << 30
SPEAKER = 1 << 31
STOP_WORD = 1 << 32
FUNCTION_WORD = 1 << 33
FREQUENT_WORD = 1 << 34  # It is too common in English to start or end a spaced code.
MONTH = 1 << 35  # This and the next five have an entry's `number`.
NUMBER_WORD = 1 << 36
SPANISH = 1 << 37
MULTIPLIER = 1 << 38  # "Hundred", with its exponent.
SCALE = 1 << 39  # The "k" or "million" of an amount, with its exponent.
REPETITION = 1 << 40  # "Double".
FILLER = 1 << 41  # It may interrupt a dictated number.
TIME_UNIT = 1 << 42  # Before it, a number word is no digit: "one second".
ORDINAL_SUFFIX = 1 << 43
CURRENCY_CODE = 1 << 44
CURRENCY_WORD = 1 << 45
TOP_LEVEL_DOMAIN = 1 << 46
WORD_DOMAIN = 1 << 47  # A top-level domain that is likelier to be an English word.
COMMON_DOMAIN = 1 << 48
MAIL_PROVIDER = 1 << 49
STREET_TYPE = 1 << 50
SPELLED_PERIOD = 1 << 51
TRANSFER = 1 << 52  # What follows it, or follows its "to", is an amount or a destination.
CHANGE = 1 << 53  # What follows its "to" is a new value.
DIRECTION = 1 << 54
OWNER = 1 << 55  # A number directly after it may identify it: "member 48392017".
# Flags of a word's occurrence.
DIGITS = 1 << 56
OTHER_FORMAT = 1 << 57  # Its digits are in a date, an amount or the like.
AMBIGUOUS_FORMAT = 1 << 58  # They seem to be, but odd separators could give a card that shape.
IN_IDENTIFIER = 1 << 59  # One of several groups.
IN_EVIDENT_VALUE = 1 << 60  # In a date, or in an amount with a dollar sign.


@define_fields
class Word(Struct):
    """A maximal run of ASCII letters or of digits, with the content of its entry."""

    start: int
    end: int
    flags: int
    number: int
    label_count: int  # Of the labels that end before it.


@define_fields
class Label(Struct):
    start: int
    end: int
    kinds: int
    is_used: int  # A number that fits it has taken it.


@define_fields
class Hint(Struct):
    kind: int
    start: int
    end: int


@define_fields
class Numeral(Struct):
    """Digits, or a number word, that may be part of a value to mask."""

    start: int
    end: int
    is_spoken: int


@define_fields
class Token(Struct):
    """A part of a run. `readings[code_start:code_end]` has its letters and digits."""

    start: int
    end: int
    code_start: int
    code_end: int
    digit_count: int


@define_fields
class ValueRow(Struct):
    """A value, without its label. Its first term is that of the exact value."""

    kind: int
    start: int
    end: int
    number: int  # A date as YYYYMMDD or YYYY0000, a number's last 18 digits, or else -1.
    other_number: int  # The second reading of a date, or 0.
    reading_start: int
    reading_end: int
    term_start: int
    term_end: int
    labels: int  # The kinds of the labels before it in its clause.
    is_tentative: int  # It may be a list of small numbers, so it is indexed and never asked.


@define_fields
class Term(Struct):
    value: int


@define_fields
class Group(Struct):
    """Written or dictated digits, which are `readings[digit_start:digit_end]`."""

    start: int
    end: int
    digit_start: int
    digit_end: int
    is_ambiguous: int


# What a link starts. Any but the first is also a new number.
SAME_NUMBER, NEW_NUMBER, NEW_CHAIN, NEW_AMBIGUOUS_CHAIN = range(4)


@define_fields
class Link(Struct):
    """A group in a chain. A number's first link has its label, where REFERENCE_LABEL is public."""

    start: int
    end: int
    digit_start: int
    digit_end: int
    boundary: int
    label: int
    is_certain: int  # The label stands directly before the number.


@define_fields
class Workspace(Struct):
    """The input, the scratch memory and the results of one scan."""

    text: Buffer
    length: int
    part_kind: int
    lookup: int
    dictionary: Rows[Entry]
    key: Buffer
    readings: Buffer
    reading_size: int
    words: Rows[Word]
    word_count: int
    labels: Rows[Label]
    label_count: int
    label_kinds: int  # The union of the labels' kinds.
    hints: Rows[Hint]
    hint_count: int
    tokens: Rows[Token]
    token_count: int
    has_code: int  # One of the tokens has a digit.
    next_label: int  # The kind that the last label gives to a value at `next_label_end`.
    next_label_end: int
    run_label: int  # The same two, when the first of the tokens was read.
    run_label_end: int
    blocks: Rows[Token]
    values: Rows[ValueRow]
    value_count: int
    terms: Rows[Term]
    term_count: int
    groups: Rows[Group]
    group_count: int
    links: Rows[Link]
    link_count: int
    numerals: Rows[Numeral]
    numeral_count: int
    cues: int


TERMS_PER_CHARACTER = 8
ROWS_PER_CHARACTER = {
    **dict.fromkeys(("words", "labels", "tokens", "groups", "numerals"), 1),
    **dict.fromkeys(("blocks", "values", "links"), 2),
    "hints": 3,
    "key": 4,
    "terms": TERMS_PER_CHARACTER,
    "readings": 16,
}
