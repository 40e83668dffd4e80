"""Draws people with realistic name frequencies, and writes their names as records vary them."""

import csv
import gzip
import string
from datetime import date, timedelta
from functools import cache
from itertools import accumulate
from pathlib import Path
from random import Random
from typing import NamedTuple

import names
from nicknames import NickNamer

UNLISTED_SHARE = 0.1  # Of people whose surname has too few bearers for a census list.
BIRTH_DATE_COUNT = 23_000

_SYLLABLES = [consonant + vowel for consonant in "bdfgklmnprstvz" for vowel in "aeiou"]
_load_nicknames = cache(NickNamer)


class Person(NamedTuple):
    given_name: str
    surname: str
    birth_date: date

    @property
    def name(self) -> str:
        return f"{self.given_name} {self.surname}"


class Census:
    """Surnames are from Census 2000 if `data_directory` is given. The product knows only 1990's."""

    def __init__(self, data_directory: Path | None) -> None:
        given_names = _read_1990_names("first:male") + _read_1990_names("first:female")
        surnames = _read_1990_names("last")
        if data_directory:
            with gzip.open(data_directory / "subjects" / "surnames.csv.gz", "rt") as file:
                surnames = [(row["name"], float(row["count"])) for row in csv.DictReader(file)]
        self._lists = [
            ([name.title() for name, _ in rows], list(accumulate(weight for _, weight in rows)))
            for rows in (given_names, surnames)
        ]

    def draw_person(self, random: Random) -> Person:
        given_name, surname = (
            random.choices(items, cum_weights=sums)[0] for items, sums in self._lists
        )
        if random.random() < UNLISTED_SHARE:
            surname = "".join([*random.choices(_SYLLABLES, k=3), random.choice("klmnrstz")]).title()
        birth_date = date(1940, 1, 1) + timedelta(random.randrange(BIRTH_DATE_COUNT))
        return Person(given_name, surname, birth_date)


def _read_1990_names(source: str) -> list[tuple[str, float]]:
    rows = [line.split() for line in Path(names.FILES[source]).read_text().splitlines()]
    sums = [0.0, *(float(row[2]) for row in rows)]
    return [(row[0], sums[index + 1] - sums[index]) for index, row in enumerate(rows)]


def choose_nickname(random: Random, given_name: str) -> str:
    """Return a nickname of `given_name`, or the name itself if it has none."""
    nicknames = sorted(filter(str.isalpha, _load_nicknames().nicknames_of(given_name)))
    return random.choice(nicknames or [given_name]).title()


def add_typing_error(random: Random, word: str) -> str:
    """Insert, delete, change or swap a letter after the first."""
    index, letter = random.randrange(1, len(word)), random.choice(string.ascii_lowercase)
    rest = word[index:]
    return word[:index] + random.choice(
        [letter + rest, rest[1:], letter + rest[1:], rest[1::-1] + rest[2:]]
    )
