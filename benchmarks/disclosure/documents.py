"""Generates documents whose values have known kinds, as prose, lists, tables and forms."""

import random
import re
import string
from typing import NamedTuple

from stdnum import luhn

# In a layout, "#" is a digit, "N" a digit from 2, "A" a capital and "a" a small letter.
_ALPHABETS = {"#": string.digits, "N": "23456789", "A": "BCDFGHJKMPQRTVWYZ", "a": "bdgkmprtvz"}
_DIGIT_NAMES = ["zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine"]
# The labels and layouts of values, by the kind of the part that asks for them.
KINDS = {
    "account": (
        "account|Account No.|DDA|savings account",
        "|".join("N" + "#" * count for count in range(6, 20))
        + "|0########|N##-###-###|N###-####|N#-#######|N### #### ####|N#-#######-###"
        "|N### #### #### ####|N###-####-####-####|N######## ##|N####-####|N##-##-####",
    ),
    "phone": (
        "phone|Cell|callback number",
        "N##-N##-####|(N##) N##-####|N##N######|N## N## ####|+1 N## N## ####|6########"
        "|6## ### ###|+34 6########|0044 7### ######|+44 20 #### ####",
    ),
    "identifier": (
        "reference|Device ID|contact",
        "aaaa.aaa##@aaaaa.example|Aaa.Aaaa+aa@aaaaa.example|aaaaa-aaa.example|AA-####-AA"
        f"|203.0.1##.1##|GB## AAAA #### #### #### ##|bc1q{'a#' * 19}|A#A#A#A#A#A#",
    ),
    "address": ("address", "N## Aaaaaa Pk|N### N Aaaaa Avenue|PO Box N###"),
    "tax_id": ("SSN|Tax ID", "N##-N#-N###|N##N#N###|N## N# N###|N#-#######"),
    "card": ("card|Card number", "4### #### #### ###|52#############|37## ###### ####"),
    "identity_document": ("passport|Driver license", "A#######|N########|A###-####-####"),
    "pin": ("PIN|OTP", "N###|N#####"),
    "password": ("password", "Aaaaa!####|aaaaaaaa"),
}
SECRET_KINDS = ("pin", "password")

_LABELLED_SENTENCES = [
    "The {label} was {value}.",
    "She gave {label} {value} to the caller.",
    "On 3 May the {label} in the file was {value}, and $950 left.",
]
_SENSITIVE_SENTENCES = ["The {label} used to open the account was {value}."]
_UNLABELLED_SENTENCES = [
    "Funds were moved to {value}.",
    "He was reached on {value} on 2 days.",
    "After the card was blocked, we saw {value} again.",
    "There was no match on SSN for {value}.",
    "03/14/2026 {value} $250.00 WIRE OUT",
]


class PlantedValue(NamedTuple):
    kind: str
    label: str
    value: str


def fill_layout(generator: random.Random, layout: str) -> str:
    """Return a random value of `layout`, whose words are literal."""
    pieces = re.split(r"(example|Avenue| N )", layout)
    return "".join(
        piece if index % 2 else "".join(generator.choice(_ALPHABETS.get(c, c)) for c in piece)
        for index, piece in enumerate(pieces)
    )


def create_value(generator: random.Random, kind: str, label: str = "") -> PlantedValue:
    labels, layouts = (choices.split("|") for choices in KINDS[kind])
    value = fill_layout(generator, generator.choice(layouts))
    if kind == "card":
        value += luhn.calc_check_digit(value.replace(" ", ""))
    return PlantedValue(kind, label or generator.choice(labels), value)


def _write_sentence(generator: random.Random, planted: PlantedValue) -> str:
    templates, value = _LABELLED_SENTENCES.copy(), planted.value
    if planted.kind in ("tax_id", "identity_document", *SECRET_KINDS):
        templates += _SENSITIVE_SENTENCES
    if planted.kind not in ("identity_document", *SECRET_KINDS):
        templates += _UNLABELLED_SENTENCES
    if value.isdigit() and generator.random() < 0.1:
        value = " ".join(_DIGIT_NAMES[int(digit)] for digit in value)
    return generator.choice(templates).format(label=planted.label, value=value)


def create_document(generator: random.Random) -> tuple[str, list[PlantedValue]]:
    """Return a text in a random layout, and its values."""
    values = [create_value(generator, kind) for kind in generator.sample(list(KINDS), 4)]
    layout = generator.choice(["prose", "prose", "list", "form", "rows", "columns"])
    if layout in ("prose", "list"):
        sentences = [_write_sentence(generator, planted) for planted in values]
        return ("\n- " if layout == "list" else " ").join(["Notes.", *sentences]), values
    if layout == "form":
        fields = [f"{planted.label}: {planted.value}" for planted in values]
        return generator.choice(["\n", "; ", " | "]).join(fields), values
    others = [create_value(generator, planted.kind, planted.label) for planted in values]
    rows = [(a.label, a.value, b.value) for a, b in zip(values, others, strict=True)]
    lines = rows if layout == "columns" else zip(*rows, strict=True)
    return "\n".join(map(generator.choice([",", "\t", " | ", "   "]).join, lines)), values + others
