"""Whether a part of a query can reach a masked value, and so is charged (`scanner.lookups`)."""

import unicodedata

from fedanswer.common.protocol.query import Part
from fedanswer.member.text.layout import (
    NO_LOOKUP,
    OPTIONAL_LOOKUP,
    REGROUPING_LOOKUP,
    REQUIRED_LOOKUP,
)
from fedanswer.member.text.scanning import classify_part_text

__all__ = [
    "NO_LOOKUP",
    "OPTIONAL_LOOKUP",
    "OPTIONAL_LOOKUPS",
    "REGROUPING_LOOKUP",
    "REQUIRED_LOOKUP",
    "classify_lookup",
    "has_masked_shape",
]

# These are charged in a query that searches masked values.
OPTIONAL_LOOKUPS = (OPTIONAL_LOOKUP, REGROUPING_LOOKUP)


def classify_lookup(part: Part) -> int:
    """Return NO_LOOKUP, REQUIRED_LOOKUP or one of OPTIONAL_LOOKUPS."""
    return classify_part_text(part.kind, unicodedata.normalize("NFKC", part.value))


def has_masked_shape(value: str) -> bool:
    """Return whether the unlabelled `value` could be a card, tax ID or identity number."""
    return classify_lookup(Part("identifier", value)) == REQUIRED_LOOKUP
