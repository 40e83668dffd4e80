"""Admission at 2,700 members, in the model of `tests.aggregator.national_model`.

Run it at two commits to compare their rules.
"""

from tests.aggregator.national_model import Scenario, get_percentile_s, run_scenario

SCENARIOS = {
    "normal": Scenario(),
    "slow_quorum": Scenario(quorum_s=0.4),
    "starved_hosts": Scenario(rate=1000, quorum_s=0.8, busiest_root_share=0.05),
    "slowdown": Scenario(slowdown_s=0.6),
    "store_stall": Scenario(store_stall_s=0.5),
    "capacity_1400": Scenario(capacity=1400),
    "capacity_750": Scenario(capacity=750),
    "capacity_400": Scenario(capacity=400),
    "rate_6000": Scenario(rate=6000, capacity=2000),
}

if __name__ == "__main__":
    for name, scenario in SCENARIOS.items():
        results = run_scenario(scenario)
        answers_per_s = sum(10 <= arrived_s < 25 for arrived_s, _ in results.answered) / 15
        times_ms = [
            round(1000 * get_percentile_s(samples, share), 0)
            for samples in (results.answered, results.refused)
            for share in (0.5, 0.99)
        ]
        counts = f"refused={len(results.refused)} timed_out={len(results.timed_out)}"
        print(f"{name:14} {answers_per_s=:.0f} {counts} answer_and_refusal_p50_p99_ms={times_ms}")
