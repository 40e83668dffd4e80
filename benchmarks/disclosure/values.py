"""Generates cards, tax IDs and account numbers as notes and transcripts write them."""

import random
import re
from typing import NamedTuple

from stdnum import luhn

from fedanswer.member.disclosure import disclose_text

_WORDS = ["zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine"]
_SEPARATORS = [
    *" -./,|*_:;+~#\t\n\u00a0\u2013\u2014\u00b7\u200b",
    *["", "    ", " - ", ", ", "... ", "\r\n", "\n\n", "\n> ", "=\n", "\\n", "_x000D_\n", "%20"],
    *["&nbsp;", "&#45;", "&amp;nbsp;", "<br>", "</td><td>", "</span> <span class='a1'>"],
    *[" okay ", ", uh, ", " and then ", " dash ", " [inaudible] ", ", sorry, ", ", one second, "],
    *["\nAgent: mm-hmm\nCaller: ", "\n[00:01:15] Speaker 1: ", "\n\nGot it.\n\n"],
]
_INTERRUPTION = ", hang on, the dog is barking, "


class Value(NamedTuple):
    """`text` holds `digits`, of which others may see the last `visible_count`."""

    text: str
    digits: str
    visible_count: int


def _create_digits(generator: random.Random, count: int) -> str:
    return "".join(generator.choices("0123456789", k=count))


def create_sensitive_value(generator: random.Random) -> Value:
    """Return a card or an SSN under random separators, markup and interruptions."""
    if is_card := generator.random() < 0.5:
        prefix = generator.choice(["4", "52", "37", "6011", "2221"])
        lengths = (
            [4, 6, 5] if prefix == "37" else generator.choice([[4] * 4] * 3 + [[2] * 8, [8, 8]])
        )
        digits = prefix + _create_digits(generator, sum(lengths) - len(prefix) - 1)
        digits += luhn.calc_check_digit(digits)
        label = generator.choice(["card", "the Visa number is", ""])
    else:
        lengths, digits = (
            [3, 2, 4],
            str(generator.randrange(100, 666)) + _create_digits(generator, 6),
        )
        label = generator.choice(["SSN", "my social is", "tax ID:", ""])
    choices = [*_SEPARATORS, _INTERRUPTION] if label or is_card else _SEPARATORS
    separators = generator.sample(choices, generator.choice([1, 1, 3]))
    is_spoken, pieces, start = generator.random() < 0.15, [], 0
    for length in lengths:
        group, start = digits[start : start + length], start + length
        spoken = f" {' '.join(_WORDS[int(digit)] for digit in group)} "
        pieces += [generator.choice(separators), spoken if is_spoken else group]
    return Value(f"She said {label} {''.join(pieces[1:])} was stolen.", digits, 4 if is_card else 0)


def create_account(generator: random.Random) -> Value:
    """Return a labelled account number of 6 to 17 digits."""
    digits = _create_digits(generator, generator.randint(6, 17))
    label = generator.choice(["account", "Acct #", "DDA", "account number:", "savings", "a/c no."])
    groups = [digits[start : start + 4] for start in range(0, len(digits), 4)]
    number = generator.choice(["", "", " ", "-"]).join(groups)
    return Value(f"On 3/14 she moved $950 to {label} {number} by wire.", digits, len(digits))


def is_leaked(value: Value) -> bool:
    """Return whether a hidden digit of `value` remains after disclosure."""
    text = disclose_text(value.text).text.replace("[00:01:15]", "").replace("Speaker 1", "")
    text = text.replace("%20", " ").replace("one second", "")
    items = re.findall(rf"\d|\b(?:{'|'.join(_WORDS)})\b", text)
    shown = "".join(item if item.isdigit() else str(_WORDS.index(item)) for item in items)
    return not value.digits[len(value.digits) - value.visible_count :].endswith(shown)


def is_masked(value: Value) -> bool:
    return bool(disclose_text(value.text).redactions)
