"""The one layout of a party's structured fields, so that an excerpt does not reveal its format."""

from collections.abc import Iterable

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


def format_party(fields: Iterable[tuple[str, object]]) -> str:
    """Return one sentence with the values of (field, value) pairs, or "" if all are empty."""
    text = "; ".join(f"{PARTY_FIELDS[field]}{value}" for field, value in fields if value)
    return text and f"{text}."
