"""Decides which columns of a header describe one party.

Another party's birth date or routing number would exclude a subject's records, so a qualifier
whose owner is in doubt is not sent.
"""

import re
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from fedanswer.member.labels.phrases import split_heading
from fedanswer.member.screening.columns import NAME_PART_ROLES, Role

_ALIAS_HEADING = re.compile(r"alias|\ba\W?k\W?a\b|known as|nickname", re.IGNORECASE)
# These say what a column holds, and not whose it is.
_FIELD_WORDS = """name names full legal first given middle initial last family surname firstname
lastname fullname middlename forename alias aliases aka a k also known as nickname s dob o b yob
date year of birth birthdate birthday born account accounts acct acc c routing aba rtn rt transit
bank number num nbr no nr id"""
_MAIN_PARTY_WORDS = frozenset(["customer", "client", "subject", "suspect", "primary"])
_OWNER_ROLES: dict[Role, tuple[Role, ...]] = {
    "birth_date": ("name", "subject", *NAME_PART_ROLES),
    "routing_number": ("account",),
}


class Field(NamedTuple):
    """The indexes of the columns that form one value, and those of its qualifiers."""

    indexes: list[int]
    qualifier_indexes: list[int]


def list_fields(headings: Sequence[str], roles: Sequence[Role | None]) -> list[Field]:
    """Return a field for each name in parts, and then one for each other searched column."""
    parties = list(map(_get_party, headings))
    fields = [Field(indexes, []) for indexes in _group_name_parts(parties, roles)]
    other_roles = None, *NAME_PART_ROLES, *_OWNER_ROLES
    fields += [Field([index], []) for index, role in enumerate(roles) if role not in other_roles]
    for index, role in enumerate(roles):
        if role in _OWNER_ROLES:
            candidates = [each for each in fields if roles[each.indexes[0]] in _OWNER_ROLES[role]]
            for owner in _select_owners(parties[index], candidates, headings):
                owner.qualifier_indexes.append(index)
    return fields


def _get_party(heading: str) -> frozenset[str]:
    """A format, as in `DOB (MM/DD/YYYY)`, names no party."""
    words = map(str.lower, split_heading(heading))
    return frozenset(word for word in words if word.strip("mdy")).difference(_FIELD_WORDS.split())


def _group_name_parts(
    parties: list[frozenset[str]], roles: Sequence[Role | None]
) -> list[list[int]]:
    indexes = [
        index for part in NAME_PART_ROLES for index, role in enumerate(roles) if role == part
    ]
    if len({roles[index] for index in indexes}) == len(indexes):
        return [indexes] if indexes else []
    groups: dict[object, list[int]] = {}
    counts: Counter[object] = Counter()
    for index in indexes:
        counts[key := (parties[index], roles[index])] += 1
        groups.setdefault((parties[index], counts[key]), []).append(index)
    return list(groups.values())


def _select_owners(
    party: frozenset[str], fields: list[Field], headings: Sequence[str]
) -> list[Field]:
    """Return the one of `fields` that a qualifier of `party` describes, and its aliases."""

    def get_party(field: Field) -> frozenset[str]:
        return _get_party(headings[field.indexes[0]])

    aliases = [each for each in fields if _ALIAS_HEADING.search(headings[each.indexes[0]])]
    others = [each for each in fields if each not in aliases]
    if len(others) == 1 and (
        not party or (party <= _MAIN_PARTY_WORDS and not get_party(others[0]))
    ):
        return others + [each for each in aliases if not get_party(each)]
    owners = [each for each in others if get_party(each) == party]
    return owners if len(owners) == 1 else []
