"""The columns that describe a row's party.

Its structured fields have one layout, so that an excerpt does not reveal its format.
"""

import re
from collections.abc import Iterable, Sequence

from fedanswer.member.importers.marking_words import normalize_name
from fedanswer.member.labels.boundaries import LETTER_RUN

# The labels tell the analyzer and the masking rules what a number is.
PARTY_FIELDS = {
    "name": "",
    "birth_date": "born ",
    "address": "",
    "phone": "",
    "email": "",
    "account": "account ",
    "tax_id": "tax ID ",
    "identity_document": "ID ",
    "ip_address": "",
}
_SPELLINGS = {
    "role": {
        "suspect": "fraudster mule moneymule offender perpetrator",
        "victim": "",
        "other": "witness thirdparty",
    },
    "disposition": {
        "confirmed": "confirmedfraud fraudconfirmed truepositive",
        "suspected": "suspectedfraud fraudsuspected suspicious",
        "cleared": "falsepositive legitimate nofraud notfraud",
    },
}
# The value of each attribute by its normalized spelling.
ATTRIBUTE_VALUES = {
    name: {each: value for value, others in values.items() for each in (value, *others.split())}
    for name, values in _SPELLINGS.items()
}
_ATTRIBUTE_PREFIX = re.compile(r"^(?:party|subject)")
# A label with any other word, such as "beneficiary", may describe another party than the row's.
_OWN_LABEL_WORDS = (
    "account acct address business cell client company customer device e email entity fingerprint "
    "first full hash holder home iban id imei ip last legal mail mailing member mobile name no "
    "number party phone postal primary serial street subject telephone"
)
_AMOUNT_WORDS = frozenset(["amount", "amt"])


def select_party_labels(labels: Iterable[str], role: str | None) -> dict[str, frozenset[str]]:
    """Return the labels that describe the row's own party, each with the words that qualify it.

    These are the unqualified ones. Without any, they are all, if all have the same qualifier.
    """
    own_words = {
        *_OWN_LABEL_WORDS.split(),
        *(k for k, v in ATTRIBUTE_VALUES["role"].items() if v == role),
    }
    qualifiers = {
        label: words - own_words
        for label in labels
        if _AMOUNT_WORDS.isdisjoint(words := frozenset(LETTER_RUN.findall(label.lower())))
    }
    own_labels = {label: words for label, words in qualifiers.items() if not words}
    return own_labels or (qualifiers if len(set(qualifiers.values())) == 1 else {})


def find_attribute_columns(
    names: Sequence[str], column_map: Iterable[tuple[str, str]]
) -> dict[str, int]:
    """Return the index of the role and of the disposition among the normalized `names`."""
    declared = {field: normalize_name(column) for field, column in column_map}
    return {
        field: index
        for index, name in reversed(list(enumerate(names)))
        for field in ATTRIBUTE_VALUES
        if name
        and (
            name == declared[field]
            if field in declared
            else field == _ATTRIBUTE_PREFIX.sub("", name)
        )
    }


def format_party(fields: Iterable[tuple[str, object]]) -> str:
    """Return one sentence with the values of (field, value) pairs, or "" if all are empty."""
    text = "; ".join(f"{PARTY_FIELDS[field]}{value}" for field, value in fields if value)
    return text and f"{text}."
