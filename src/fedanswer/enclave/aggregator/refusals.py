"""Which queries of a batch are refused, and why."""

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.policy import Policy
from fedanswer.common.protocol.requests import INTERNAL_ERROR, Refusal

Outcomes = NDArray[np.uint8]  # By silo and query.

CONTRIBUTED = Outcome.CONTRIBUTED.value  # numpy widens an array to compare it with an enum.
# Outcomes that may be caused by this aggregator's own links.
_LINK_OUTCOMES = [
    Outcome.TIMEOUT,
    Outcome.DISCONNECTED,
    Outcome.SUPERSEDED,
    Outcome.EXPIRED,
    Outcome.POLICY_MISMATCH,
]
# The refusal code and the name of each daily limit.
_LIMITS = {
    Outcome.LIMIT_EXCEEDED: ("release_limit_exceeded", "release limit"),
    Outcome.LOOKUP_LIMIT_EXCEEDED: ("lookup_limit_exceeded", "limit on card and ID lookups"),
}


def find_exhausted(outcomes: Outcomes) -> NDArray[np.bool_]:
    is_exhausted: NDArray[np.bool_] = outcomes == Outcome.LIMIT_EXCEEDED.value
    is_exhausted |= outcomes == Outcome.LOOKUP_LIMIT_EXCEEDED.value
    return is_exhausted


def convert_error(error: Exception) -> Refusal:
    if isinstance(error, FedanswerError):
        is_retryable = error.code in ("unavailable", "overloaded", "request_expired")
        return Refusal(error.code, error.message, [], is_retryable)
    log_error("request_failed", error)
    return INTERNAL_ERROR


def create_quorum_refusal(policy: Policy, absent_silos: list[str], is_retryable: bool) -> Refusal:
    count = len(policy.members) - len(absent_silos)
    message = f"contributing_silo_count={count} is below quorum={policy.quorum}"
    return Refusal("quorum_not_met", message, absent_silos, is_retryable)


def find_refusals(policy: Policy, outcomes: Outcomes) -> dict[int, Refusal]:
    """Return the refusal of each query, by index, that is over a limit or below the quorum."""
    outcomes = np.asfortranarray(outcomes)  # A sum over short rows is slow.
    is_exhausted, is_absent = find_exhausted(outcomes), outcomes != CONTRIBUTED
    spare_counts = len(outcomes) - is_absent.sum(axis=0) - policy.quorum
    refusals = {}
    for index in np.flatnonzero(is_exhausted.any(axis=0) | (spare_counts < 0)).tolist():
        column = outcomes[:, index]
        absent = [policy.member_names[silo] for silo in np.flatnonzero(is_absent[:, index])]
        if is_exhausted[:, index].any():
            outcome = column[is_exhausted[:, index]].min()
            code, limit_name = _LIMITS[outcome]
            exhausted = [policy.member_names[silo] for silo in np.flatnonzero(column == outcome)]
            message = f"The daily {limit_name} is reached at {', '.join(exhausted)}; "
            message += "ask about fewer subjects, or "
            if spare_counts[index] >= 0:
                message += "exclude these silos with exclude_exhausted, or "
            refusals[index] = Refusal(code, f"{message}ask again after 00:00 UTC", exhausted)
        elif spare_counts[index] + (column == Outcome.OVERLOADED).sum() >= 0:
            refusals[index] = Refusal("overloaded", "Too many silos are overloaded", absent)
        else:
            is_retryable = spare_counts[index] + np.isin(column, _LINK_OUTCOMES).sum() >= 0
            refusals[index] = create_quorum_refusal(policy, absent, bool(is_retryable))
    return refusals
