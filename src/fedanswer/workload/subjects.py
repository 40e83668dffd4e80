"""What a fraud ring has in common: an identifier, a name or a pattern of behaviour."""

import unicodedata
from random import Random
from textwrap import wrap
from typing import NamedTuple

from fedanswer.workload.vocabulary import (
    DOMAIN_WORDS,
    FIRST_NAMES,
    GOODS,
    PSEUDOWORD_COUNT,
    ROLES,
    TRADES,
    VICTIMS,
    format_pseudoword,
)

SERIAL_COUNT = 100_000
NAME_LABELS = ("customer", "company")
IDENTIFIER_LABELS = (
    "account",
    "phone",
    "IBAN",
    "card",
    "email",
    "wallet",
    "device",
    "customer",
    "company",
)
PATTERN_STATEMENTS = (
    "Someone posing as a {role} offered {victims} a {goods} on {site}, then used {app} for the "
    "{0} {1} and a {2} {3}.",
    "Several {victims} paid for a {goods} listed on {site}; the supposed {role} demanded a {0} "
    "{1} and a {2} {3} over {app}.",
    "The {0} {1} and the {2} {3} followed {app} messages in which a fake {role} from {site} "
    "promised {victims} a {goods}.",
)


class Identifier(NamedTuple):
    """One identifier or name, in the spellings that different banks use."""

    label: str
    spellings: list[str]


class Pattern(NamedTuple):
    """A scheme: five distinctive words by slot name, and four common domain words."""

    slots: dict[str, str]
    domain_words: list[str]

    def format_statement(self, random: Random) -> str:
        """Return one of several sentences that each hold all words of the pattern."""
        return random.choice(PATTERN_STATEMENTS).format(*self.domain_words, **self.slots)


def compute_luhn_digit(digits: str) -> int:
    """Return the check digit that completes `digits`."""
    products = (int(digit) * (2 - index % 2) for index, digit in enumerate(reversed(digits)))
    return -sum(product // 10 + product % 10 for product in products) % 10


def _remove_accents(text: str) -> str:
    return unicodedata.normalize("NFD", text).encode("ascii", "ignore").decode()


def normalize_name(spelling: str) -> str:
    """Return the form that all spellings of a ring's name share."""
    return _remove_accents(spelling).upper().replace(",", "")


def create_identifier(seed: int, serial: int, *, is_planted: bool = True) -> Identifier:
    """Return an identifier that is distinct for each `serial` below SERIAL_COUNT.

    With `is_planted=False`, one digit (or one syllable of a name) differs, and no corpus holds it.
    """
    random = Random(f"{seed}/identifier/{serial}")
    key = f"{(serial * 7919 + seed) % SERIAL_COUNT:05d}"
    key += str((compute_luhn_digit(key) + (not is_planted)) % 10)
    digits = str(random.randrange(10**11, 10**12))
    name = format_pseudoword(PSEUDOWORD_COUNT + int(key)).title()
    match label := random.choice(IDENTIFIER_LABELS):
        case "account":
            value = f"7{digits[:5]}{key}"
            spellings = [separator.join(wrap(value, 4)) for separator in ("", "-", " ")]
        case "phone":
            parts = random.choice(["415", "312", "617", "305"]), f"7{key[:2]}", key[2:]
            layouts = ("{}{}{}", "({}) {}-{}", "{}-{}-{}", "+1 {} {} {}", "{}.{}.{}")
            spellings = [layout.format(*parts) for layout in layouts]
        case "IBAN":
            value = f"DE{98 - int(f'{digits}{key}131400') % 97:02d}{digits}{key}"
            spellings = [value, " ".join(wrap(value, 4)), value.lower()]
        case "card":
            value = f"4{digits[:8]}{key}"
            value += str(compute_luhn_digit(value))
            spellings = [separator.join(wrap(value, 4)) for separator in ("", "-", " ")]
        case "email":
            value = f"{random.choice(ROLES)}.{key}@mail.example"
            spellings = [value, value.upper(), value.title()]
        case "wallet":
            value = random.randbytes(17).hex() + key
            spellings = [f"0x{value}", f"0x{value.upper()}"]
        case "device":
            value = f"DV-{digits[:3]}F-{key}"
            spellings = [value, value.lower(), value.replace("-", "")]
        case "customer":
            value = f"{random.choice(FIRST_NAMES)} {name}"
            unaccented = _remove_accents(value)
            spellings = [value, unaccented, unaccented.upper()]
        case _:
            value = f"{name} {random.choice(TRADES)}"
            spellings = [f"{value} LLC", f"{value}, LLC", f"{value.upper()} LLC"]
    return Identifier(label, spellings)


def sample_domain_words(random: Random, word_count: int) -> list[str]:
    """Return `word_count` distinct domain words, frequent ones more often."""
    words: dict[str, None] = {}
    while len(words) < word_count:
        words[DOMAIN_WORDS[int(len(DOMAIN_WORDS) * random.random() ** 2)]] = None
    return list(words)


def create_pattern(seed: int, serial: int, *, is_planted: bool = True) -> Pattern:
    """Return pattern `serial`. With `is_planted=False`, no corpus holds any of its slot words."""
    random = Random(f"{seed}/pattern/{serial}")
    slots = {
        "role": random.choice(ROLES),
        "victims": random.choice(VICTIMS),
        "goods": random.choice(GOODS),
        # Background text holds these two as well, each in 0.01% to 0.3% of the documents.
        "site": format_pseudoword(2000 + 2 * serial),
        "app": format_pseudoword(2001 + 2 * (serial * 7919 % 30_000)),
    }
    if not is_planted:
        slots = {slot: format_pseudoword(random.randrange(10**7, 10**8)) for slot in slots}
    return Pattern(slots, sample_domain_words(random, 4))
