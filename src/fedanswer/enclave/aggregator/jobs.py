"""Whether an aggregator is a root, a leaf or both (journal/leaves.md).

A job only directs traffic. A leaf answers a question that reaches it, and a root serves the silos
that no leaf reaches, so a host that misstates its configuration costs only time.
"""

from typing import NamedTuple

from fedanswer.common.protocol.launch import EnclaveConfig
from fedanswer.enclave.aggregator.roster import MAX_SMALL_ROSTER

LEAF_SHARE = 0.4  # Of each replica's aggregators, so a machine's failure keeps the proportion.


class Jobs(NamedTuple):
    """`root_count` is of the whole service, if its replicas are like this one."""

    is_root: bool
    is_leaf: bool
    root_count: int


def assign_jobs(config: EnclaveConfig, member_count: int) -> Jobs:
    """On a large roster, a composition would delay every root's batch at that process's leaf."""
    total_count, local_count = len(config.aggregator_addresses) or 1, config.aggregator_count
    if member_count <= MAX_SMALL_ROSTER or local_count < 2:
        return Jobs(True, True, total_count)
    leaf_count = round(LEAF_SHARE * local_count)
    is_leaf = config.aggregator_index < leaf_count
    return Jobs(not is_leaf, is_leaf, total_count - total_count * leaf_count // local_count)
