"""The production admission queues of a national service's roots, in front of one shared queue.

Leaves and silos are that queue: a batch has its quorum a fixed time after it is served.
"""

import heapq
import math
from dataclasses import dataclass, field
from random import Random

from fedanswer.enclave.aggregator.admission import AdmissionQueue, QueueEntry
from fedanswer.enclave.aggregator.roster import LARGE_TICK_S

MEMBER_COUNT, ROOT_COUNT, DEADLINE_S = 2700, 30, 2.5


@dataclass
class Scenario:
    """`slowdown_s` is added to the time to a quorum from 10 s to 13 s. Stores stop at 10 s."""

    rate: float = 1500
    capacity: float = 2500
    quorum_s: float = 0.25
    slowdown_s: float = 0
    store_stall_s: float = 0
    busiest_root_share: float = 0.1
    duration_s: float = 30


@dataclass
class Results:
    """Each list has the arrival time and the latency of its queries."""

    answered: list = field(default_factory=list)
    refused: list = field(default_factory=list)
    timed_out: list = field(default_factory=list)


def get_percentile_s(samples, share, since_s=0):
    latencies_s = sorted(latency_s for arrived_s, latency_s in samples if arrived_s >= since_s)
    return latencies_s[int(share * len(latencies_s))] if latencies_s else math.nan


def run_scenario(scenario, seed=0):
    random, results, quorums, served_at_s = Random(seed), Results(), [], 0.0
    queues = [AdmissionQueue(ROOT_COUNT) for _ in range(ROOT_COUNT)]
    for queue in queues:
        queue.set_member_count(MEMBER_COUNT)
    costs, arrived_s, stall_ends_s = [0] * ROOT_COUNT, 0.0, 10 + scenario.store_stall_s

    def record_refusals(entries, now_s):
        results.refused += [(each.received_at_s, now_s - each.received_at_s) for each in entries]

    for tick in range(1, int(scenario.duration_s / LARGE_TICK_S)):
        now_s = tick * LARGE_TICK_S
        while arrived_s < now_s:
            is_busiest = random.random() < scenario.busiest_root_share
            member = str(random.randrange(10 if random.random() < 0.3 else MEMBER_COUNT))
            entry = QueueEntry(member, "", 1, arrived_s, arrived_s + DEADLINE_S)
            queue = queues[0 if is_busiest else random.randrange(1, ROOT_COUNT)]
            record_refusals(queue.add_entry(entry), arrived_s)
            arrived_s += random.expovariate(scenario.rate)
        while quorums and quorums[0][0] <= now_s:
            quorum_at_s, root, sent_at_s, _, batch = heapq.heappop(quorums)
            costs[root] -= len(batch)
            queues[root].record_duration(quorum_at_s - sent_at_s, len(batch))
            saved_at_s = max(quorum_at_s, stall_ends_s if quorum_at_s > 10 else 0)
            for each in batch:
                samples = results.answered if quorum_at_s < each.deadline_s else results.timed_out
                samples.append((each.received_at_s, saved_at_s - each.received_at_s))
        save_delay_s = now_s - 10 if 10 < now_s < stall_ends_s else 0
        for root in random.sample(range(ROOT_COUNT), ROOT_COUNT):
            record_refusals(queues[root].pop_expired(now_s), now_s)
            while batch := queues[root].pop_batch(now_s, costs[root], MEMBER_COUNT, save_delay_s):
                costs[root] += len(batch)
                served_at_s = max(served_at_s, now_s) + len(batch) / scenario.capacity
                delay_s = scenario.quorum_s * random.lognormvariate(0, 0.1)
                delay_s += scenario.slowdown_s * (10 < now_s < 13)
                heapq.heappush(quorums, (served_at_s + delay_s, root, now_s, id(batch), batch))
    return results
