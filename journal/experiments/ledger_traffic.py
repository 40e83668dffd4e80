"""Simulate the ledger requests of a few of 2,700 silos under the national mix, in simulated time.

Usage: python ledger_traffic.py [DURATION_S] [no-review] [no-jitter]
Run it with release 0.4.0's interpreter for that release's schedule.
"""

import random
import sys
from collections import Counter

import numpy as np

try:
    from fedanswer.member.silo.ledger.entries import encode_entry
    from fedanswer.member.silo.release import quota as quota_module
except ImportError:
    from fedanswer.member.silo import quota as quota_module
    from fedanswer.member.silo.ledger import encode_entry

MEMBER_COUNT, SILO_COUNT, INVESTIGATOR_COUNT = 2700, 8, 30_000
TICK_S, BATCH_SIZE, INTERVAL_S, NAME_LIMIT = 0.05, 50, 13.5, 555
LOOKUP_SHARE = 0.2  # Of the automated queries: those that search masked values.
IS_CURRENT = hasattr(quota_module.Quota, "review_accounts")
if "no-jitter" in sys.argv:
    quota_module.DUE_SHARES = 0.65, 0.65


def draw_query(generator):
    """Return the asker, and whether it is automated."""
    share = generator.random()
    if share < 0.4:
        number = int(INVESTIGATOR_COUNT * generator.random() ** 2)
        return f"bank-{number % MEMBER_COUNT}/investigator-{number}", False
    return f"bank-{generator.randrange(10 if share < 0.7 else MEMBER_COUNT)}/program", True


class Silo:
    """An append takes one tick."""

    def __init__(self, index):
        key, self.upkeep_at_s = bytes([index]), INTERVAL_S * (index + 0.5) / SILO_COUNT
        self.quotas = [
            quota_module.Quota(key, [], investigator_limit=limit, member_limit=total, now_s=0)
            for limit, total in ((100_000, 20_000_000), (500, 4000))
        ]
        self.pending, self.name_count, self.totals = [], 0, Counter()
        for quota in self.quotas:
            quota.commit_top_up(quota.create_top_up())

    def run_tick(self, now_s, askers, bulk_flags, lookup_counts):
        """Return the number of appends that the batch has caused."""
        for quota, top_up in self.pending:
            quota.commit_top_up(top_up)
        is_delayed, flags = False, [bulk_flags] * IS_CURRENT
        for quota, counts in zip(self.quotas, (np.full(BATCH_SIZE, 3), lookup_counts), strict=True):
            admission = quota.admit_batch(now_s, askers, counts := counts.copy(), *flags)
            if is_lookup := quota is self.quotas[1]:
                counts[list(admission.refusals)] = 0
                if IS_CURRENT:
                    admission.entries["max_count"] = counts
            quota.charge_batch(admission, counts * is_lookup)
            is_delayed |= not quota.is_reserved(admission)
        is_urgent, entries = any(quota.is_top_up_due for quota in self.quotas), []
        if now_s >= self.upkeep_at_s:
            self.upkeep_at_s += INTERVAL_S
            self.totals["requests"] += 2 if IS_CURRENT else 4  # Fence reads, anchors and names.
            entries = self.quotas[0].pop_new_accounts()
            self.name_count += sum(len(entry.accounts) for entry in entries)
            entries *= not IS_CURRENT or self.name_count <= NAME_LIMIT
            for quota in self.quotas if IS_CURRENT and "no-review" not in sys.argv else ():
                quota.review_accounts(now_s, INTERVAL_S)
        top_ups = ((quota, quota.create_top_up()) for quota in self.quotas)
        self.pending = [(quota, top_up) for quota, top_up in top_ups if top_up]
        entries += [entry for _, top_up in self.pending for entry in top_up.entries]
        self.totals["bytes"] += sum(len(encode_entry(entry)) for entry in entries)
        self.totals.update(requests=is_urgent, top_ups=is_urgent, delayed=is_delayed)
        return is_urgent


def simulate_day_start(duration_s):
    generator, silos, wave_sizes = random.Random(0), list(map(Silo, range(SILO_COUNT))), Counter()
    for now_s in np.arange(0, duration_s, TICK_S).tolist():
        askers, is_bulk = zip(*(draw_query(generator) for _ in range(BATCH_SIZE)), strict=True)
        lookups = np.array([each and generator.random() < LOOKUP_SHARE for each in is_bulk], int)
        wave_sizes[sum(s.run_tick(now_s, askers, bytes(is_bulk), lookups) for s in silos)] += 1
    totals, scale = sum((s.totals for s in silos), Counter()), MEMBER_COUNT / SILO_COUNT
    rates = {name: round(totals[name] * scale / duration_s) for name in ("requests", "top_ups")}
    print(
        f"At each store, per second: {rates}, {totals['bytes'] * scale / duration_s / 1e6:.2f} MB.",
        f"Ticks in which every silo appends: {wave_sizes[SILO_COUNT]}.",
        f"Delayed replies: {totals['delayed']}.",
    )


if __name__ == "__main__":
    simulate_day_start(float(sys.argv[1]) if sys.argv[1:] else 600)
