"""Find the leaves that answer pings, but do not deliver (journal/bugs/overdue-leaf.md)."""

import numpy as np

from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.merged_batch import HOLD_INTERVAL_S
from fedanswer.enclave.aggregator.routes import MIN_SILOS_PER_LEAF

# A healthy leaf has reported every response by then, and a resend still meets the second answer.
OVERDUE_S = 2 * HOLD_INTERVAL_S + 0.3
# Of a leaf's silos, beyond the median leaf's share. Slow or failed silos spread over all leaves.
MAX_EXCESS_SILENT_SHARE = 0.25


def list_overdue_leaves(batch: Batch) -> list[int]:
    """Return `LeafState.number` of each leaf through which unusually many silos have not responded.

    Call this OVERDUE_S after `batch` was sent. Silos that were asked again have had less time.
    """
    batch.record_reports()
    collector = batch.collector
    is_counted = (collector.is_pending | collector.has_responded) & (batch.resend_counts == 0)
    counts = np.bincount(numbers := batch.leaf_numbers[is_counted])
    silent_counts = np.bincount(numbers, ~collector.has_responded[is_counted])
    if not len(leaves := np.flatnonzero(counts >= MIN_SILOS_PER_LEAF / 2)):
        return []
    shares = silent_counts[leaves] / counts[leaves]
    usual_share = np.quantile(shares, 0.5, method="lower")
    overdue: list[int] = leaves[shares > usual_share + MAX_EXCESS_SILENT_SHARE].tolist()
    return overdue
