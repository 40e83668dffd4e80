"""The counterparty of every long document, from a dense space of names that the census lacks.

The documents at one position in 1 to 5 silos share a party. Each of its values is a permutation of
its serial, so no two parties share one, and its holders follow from arithmetic at any corpus size.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import product
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from fedanswer.workload.vocabulary import REFERENCE_WORDS, TOWNS, TRADES

# The choices for each letter: 5,760 given names such as Tavira, and 512,000 surnames such as
# Okolanti. A surname has 36 others within one substitution, and about 580 within two.
GIVEN_NAME_LETTERS = ("bdjklmnstz", "aeio", "dlmrvz", "aei", "lnrs", "ao")
SURNAME_LETTERS = ("aeio", "bdgkmprtvz", "aeiou", "bdlmnrvz", "aeiou", "lnrs", "dktv", "aiou")
NAME_COUNT = math.prod(map(len, GIVEN_NAME_LETTERS + SURNAME_LETTERS))
MAX_HOLDER_COUNT = 5
BUSINESS_INTERVAL = 4  # The party at every fourth position has a business.
MIN_REFERENCE_INTERVAL = 4

_ACCOUNT_DIGITS = ("6", *["0123456789"] * 11)  # No other generated number has this shape.
_INVENTED_WORDS = list(map("".join, product("bdkmtv", "aio", "lnr", "aeo", "bgkpz", "iu")))
_BUSINESS_PARTS = (*SURNAME_LETTERS, REFERENCE_WORDS[0], REFERENCE_WORDS[1], TRADES)


class Party(NamedTuple):
    """A person and an account.

    `business` has no legal form. `reference` is three English words, or three invented ones.
    """

    name: str
    account: str
    town: str
    business: str | None
    reference: str | None

    def format_statement(self) -> str:
        """Return the sentences that a holder's document has about this party."""
        text = f"The funds went to {self.name}, account {self.account}"
        text += f", with the payment reference {self.reference}." if self.reference else "."
        if self.business:
            text += f" The invoice came from {self.business} LLC in {self.town}."
        return text


@dataclass(frozen=True)
class PartyTable:
    """The party at each position of silos that hold `document_counts` documents."""

    seed: int
    document_counts: Sequence[int]

    @cached_property
    def reference_interval(self) -> int:
        """The distance between the positions that have a reference, which keeps those distinct."""
        reference_count = math.prod(map(len, REFERENCE_WORDS))
        position_count = reference_count // len(self.document_counts)
        return max(MIN_REFERENCE_INTERVAL, math.ceil(max(self.document_counts) / position_count))

    def create_party(self, silo_index: int, position: int) -> Party:
        """Return the party of one document. No silo holds one past the largest silo's end."""
        silo_count = len(self.document_counts)
        first_holder = self.list_silo_indexes(silo_index, position)[0]
        serial = position * silo_count + first_holder
        letters = "".join(self._select_symbols(serial, GIVEN_NAME_LETTERS + SURNAME_LETTERS))
        name = f"{letters[: len(GIVEN_NAME_LETTERS)]} {letters[len(GIVEN_NAME_LETTERS) :]}"
        business = reference = None
        if position % BUSINESS_INTERVAL == 0:
            *surname, adjective, noun, trade = self._select_symbols(serial, _BUSINESS_PARTS)
            business = f"{''.join(surname)} {adjective}{noun} {trade}".title()
        reference_index, remainder = divmod(position, self.reference_interval)
        if remainder == 0:
            words = [_INVENTED_WORDS] * 3 if reference_index % 2 else REFERENCE_WORDS
            reference_serial = reference_index * silo_count + first_holder
            reference = " ".join(self._select_symbols(reference_serial, words))
        account = "".join(self._select_symbols(serial, _ACCOUNT_DIGITS))
        town = TOWNS[self._hash_number(serial) % len(TOWNS)]
        return Party(name.title(), account, town, business, reference)

    def list_silo_indexes(self, silo_index: int, position: int) -> list[int]:
        """Return the silos that have the same party at `position`, if they are that large."""
        silo_count = len(self.document_counts)
        offset, remainder = divmod(self._hash_number(position), MAX_HOLDER_COUNT)
        group_size = remainder + 1
        start = (silo_index + offset) % silo_count // group_size * group_size
        stop = min(start + group_size, silo_count)
        return [(index - offset) % silo_count for index in range(start, stop)]

    def _hash_number(self, number: int) -> int:
        return xxh3_64_intdigest(number.to_bytes(8), self.seed)

    def _select_symbols(self, serial: int, alphabets: Sequence[Sequence[str]]) -> list[str]:
        """Return one symbol of each alphabet. A Feistel network makes that distinct by `serial`."""
        sizes = list(map(len, alphabets))
        left_count, right_count = math.prod(sizes[::2]), math.prod(sizes[1::2])
        left, right = divmod(serial, right_count)
        for _ in range(2):
            left = (left + self._hash_number(right)) % left_count
            right = (right + self._hash_number(left)) % right_count
        number, symbols = left * right_count + right, []
        for alphabet in alphabets:
            number, index = divmod(number, len(alphabet))
            symbols.append(alphabet[index])
        return symbols
