"""Simulate one silo's top-ups under skewed load, in simulated time.

Usage: python release_top_ups.py
"""

import random
from itertools import accumulate

import numpy as np

from fedanswer.member.silo.release.quota import Quota

QUERIES_PER_S, BATCH_SIZE, ROUND_TRIP_S, DURATION_S = 850, 16, 0.045, 300
ASKERS = [f"bank-{index % 120}/{index}" for index in range(3000)]
CUMULATIVE_WEIGHTS = list(accumulate(1 / rank for rank in range(1, len(ASKERS) + 1)))


def simulate_limit(limit):
    generator = random.Random(0)
    quota = Quota(b"", [], investigator_limit=limit, member_limit=200 * limit, top_k=3, now_s=0)
    quota.commit_top_up(quota.create_top_up())
    top_up, commit_s = None, 0
    append_count = delayed_count = 0
    batch_count = QUERIES_PER_S * DURATION_S // BATCH_SIZE
    for index in range(batch_count):
        now_s = index * BATCH_SIZE / QUERIES_PER_S
        if top_up and now_s >= commit_s:
            quota.commit_top_up(top_up)
            top_up = None
        askers = generator.choices(ASKERS, cum_weights=CUMULATIVE_WEIGHTS, k=BATCH_SIZE)
        admission = quota.admit_batch(now_s, askers, np.full(BATCH_SIZE, 3))
        quota.charge_batch(admission, np.zeros(BATCH_SIZE, int))  # Hits change nothing.
        delayed_count += not quota.is_reserved(admission)
        if not top_up and (top_up := quota.create_top_up()):
            append_count, commit_s = append_count + 1, now_s + ROUND_TRIP_S
    append_rate, delayed_fraction = append_count / DURATION_S, delayed_count / batch_count
    print(f"{limit=}: {append_rate:.2f} appends/s, {delayed_fraction:.2%} of batches delayed")


if __name__ == "__main__":
    for daily_limit in (1000, 3000, 10_000, 100_000, 1_000_000):
        simulate_limit(daily_limit)
