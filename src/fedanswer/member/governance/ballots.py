"""Exchanging proposals and signatures through the coordinators."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.proposals import Ballot
from fedanswer.member.client.directory import CoordinatorApi

T = TypeVar("T")


def _call_each(
    urls: Sequence[str], https_proxy: str | None, call: Callable[[CoordinatorApi], T]
) -> list[T]:
    """Return the results of the coordinators that succeed, or raise if none does."""
    results, failures = [], []
    for url in urls:
        try:
            results.append(call(CoordinatorApi([url], https_proxy)))
        except FedanswerError as error:
            failures.append(error.message)
    if not results:
        raise FedanswerError("unavailable", "; ".join(failures))
    return results


def fetch_ballots(urls: Sequence[str], https_proxy: str | None) -> list[Ballot]:
    """Return each pending proposal from the coordinator that has the most approvals of it."""
    ballots = [
        each
        for result in _call_each(urls, https_proxy, CoordinatorApi.list_ballots)
        for each in result
    ]
    ballots.sort(key=lambda ballot: len(ballot.approvals))
    return list({ballot.proposal: ballot for ballot in ballots}.values())


def publish_ballot(urls: Sequence[str], https_proxy: str | None, ballot: Ballot) -> int:
    """Send `ballot` to every coordinator, and return the policy version that is then in force."""
    return max(_call_each(urls, https_proxy, lambda api: api.publish_ballot(ballot)))
