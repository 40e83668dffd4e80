"""A short number occurs in any text, so it is an account only where a record labels it as one."""

import numpy as np

from fedanswer.common.protocol.plans import PART_KINDS
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address
from fedanswer.member.index.kernels.names.words import hash_letters
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.qualifiers import read_digits
from fedanswer.member.names import flags as flag
from fedanswer.member.names.table import hash_key_letters

_MAX_ACCOUNT_DIGITS = 4
# An identifier of four digits can have any label, as "check 1234" has.
_DIGITS_BY_KIND = {"account": _MAX_ACCOUNT_DIGITS, "identifier": 3}
_MAX_DIGITS = np.array([_DIGITS_BY_KIND.get(kind, 0) for kind in PART_KINDS])
_LABEL_WORDS = "account", "accounts", "acct", "accts", "acc", "checking", "savings", "dda", "loan"
_LABELS = tuple(map(hash_key_letters, _LABEL_WORDS))
_NUMBER_WORDS = tuple(map(hash_key_letters, ("number", "num", "no", "id", "is")))


@subroutine
def is_short_number(kind: int, value: Array, size: int) -> bool:
    """Return whether a part's `value` is a number that needs a label, without its leading zeros."""
    start = 0
    while start < size - 1 and value[start] == ord("0"):
        start += 1
    return bool(0 < size - start <= _MAX_DIGITS[kind] and read_digits(value, 0, size)[1] == size)


@subroutine
def has_only_bare_number(text: Struct, number: int) -> bool:
    """Return whether `text` shows `number`, but never padded or directly after "account no"."""
    is_labelled = is_shown = False
    for index in range(text.count):
        word = text.words[index]
        is_labelled &= not word.flags & (flag.COMMA | flag.TERMINATOR)
        digits = read_digits(cast_address(word.address, np.uint8), 0, word.length)
        if digits[0] == number and digits[1]:
            if digits[1] == word.length and (is_labelled or word.length > _MAX_ACCOUNT_DIGITS):
                return False
            is_shown = True
        digest = hash_letters(word.address, word.length)
        is_labelled = digest in _LABELS or (is_labelled and digest in _NUMBER_WORDS)
    return is_shown
