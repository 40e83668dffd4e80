import numpy as np
import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.enclave.aggregator.metrics import Metrics


def count_outcomes(*outcomes):
    metrics = Metrics()
    metrics.count_outcomes(["bank-a", "bank-b"], np.array(outcomes, np.uint8)[:, None])
    return vars(metrics)


@pytest.mark.parametrize(
    "name", ["LIMIT_EXCEEDED", "LOOKUP_LIMIT_EXCEEDED", "QUOTA_FORFEITED", "TRUNCATED", "FAILED"]
)
def test_counters_do_not_name_the_silo_that_had_hits(name):
    other = Outcome.CONTRIBUTED
    assert count_outcomes(Outcome[name], other) == count_outcomes(other, Outcome[name])


def test_disconnected_silo_is_counted():
    counters = count_outcomes(Outcome.CONTRIBUTED, Outcome.DISCONNECTED)
    assert counters["missed_counts"] == {"bank-b": 1}
