"""Tells the asker which values of a query count toward the lookup limit."""

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.query import Query
from fedanswer.member.text.lookups import OPTIONAL_LOOKUPS, REQUIRED_LOOKUP, classify_lookup

MAX_NAMED_LOOKUPS = 3


def list_lookups(query: Query) -> tuple[list[str], list[str]]:
    """Return the labels of the required lookups of `query`, and those of its optional ones."""
    parts = [part for each in query.subjects for part in each.list_parts() + each.list_exclusions()]
    required, optional = (
        [part.label for part in parts if classify_lookup(part) in kinds]
        for kinds in ([REQUIRED_LOOKUP], OPTIONAL_LOOKUPS)
    )
    return required, [] if query.searches_masked_values is False else optional


def explain_lookup_refusal(error: RefusalError, query: Query) -> RefusalError:
    """Return `error` with the values of `query` that caused it, and the remedy."""
    labels = list_lookups(query)[0]
    names = ", ".join(labels[:MAX_NAMED_LOOKUPS]) + " and more" * (len(labels) > MAX_NAMED_LOOKUPS)
    remedy = "Label an account or a phone number as one, or remove it"
    return RefusalError(error.code, f"{error.message}. Lookups: {names}. {remedy}", error.silos)
