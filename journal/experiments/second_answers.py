"""A root's CPU time and bytes for first and second answers, on a `benchmarks.reply_recording`.

Second answers are made as supplements and, as they were before, by composing all replies again.
The store is in memory. Set the enclave's MALLOC variables (`platform/image.py`) first.
"""

import argparse
import asyncio
import math
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.composition import create_mask, split_table
from benchmarks.reply_recording import read_recording, read_table
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.policy_types import PolicyHistory
from fedanswer.common.protocol.requests import SESSION_HEADER_BYTES
from fedanswer.enclave.aggregator import completion, records
from fedanswer.enclave.aggregator.metrics import Metrics
from fedanswer.enclave.aggregator.roster import Roster, create_boot_stamp
from fedanswer.member.answers.expansion import expand_answer
from tests.aggregator.harness import create_query
from tests.aggregator.test_completion import KEYS, MemoryStore
from tests.consortium import MemoryConsortium

BOOT = Boot(1, bytes(range(32)))


class RecordedBatch:
    """What a Completer reads of a Batch."""

    def __init__(self, section, roster):
        self.roster, self.policy, self.plans = roster, roster.policy, section.batch
        self.queries = [create_query(query=each) for each in section.queries]
        for each in self.queries:
            payload = bytes(SESSION_HEADER_BYTES + 1024 + 2 * len(repr(each.ask.query.question)))
            each.responder = SimpleNamespace(host_request=SimpleNamespace(payload=payload))
        self.replies, self.key, self.timestamp_s = section.read_replies(), bytes(14), time.time()
        self.sent_at_s = self.replied_at_s = 0
        self.boot_stamps = np.array([create_boot_stamp(BOOT)] * roster.count)

    def set_late_silos(self, silos):
        outcomes = self.replies.get_outcomes()
        outcomes[silos] = Outcome.TIMEOUT
        self.collector = SimpleNamespace(
            get_outcomes=outcomes.copy, has_replied=outcomes[:, 0] > 0, pending_count=len(silos)
        )


async def complete_batch(completer, batch, previous):
    """Return the answers, and their CPU time."""
    items = [records.Completion(batch, q, "maximum", p) for q, p in zip(batch.queries, previous)]  # noqa: B905
    started_s = time.process_time()
    results = await asyncio.gather(*map(completer.complete_query, items))
    return results, time.process_time() - started_s


def list_grades(saved, chain):
    return {match.silo: match.is_partial for match in expand_answer(saved, chain).matches}


async def choose_holders(completer, batch, chain, share):
    """Return that share of the first query's best members, up to 400 and at least one silo."""
    batch.set_late_silos([])
    [saved, *_], _ = await complete_batch(completer, batch, [None] * len(batch.queries))
    matches = [each for each in expand_answer(saved, chain).matches if not each.is_partial]
    count = min(math.ceil(share * len(matches)), 400)
    return [chain.current.member_indexes[each.silo] for each in matches[:count]] or [0]


async def run_variants(options):
    recording, chain = read_recording(options.directory), PolicyHistory()
    count = options.silo_count or recording.silo_count
    policy = MemoryConsortium(count).chain.current
    chain.policies, chain.service_id = [replace(policy, word_vector_digest=bytes(32))], ""
    store, roster = MemoryStore(), Roster(chain.current)
    store.new_fences = dict.fromkeys(policy.member_names, BOOT)
    store.reveal_fences()
    store.reveal_fences = lambda: None
    enclave = SimpleNamespace(chain=chain, measurement="0" * 96, keys=PrivateKeys.generate())
    keys, witnesses = SimpleNamespace(can_save=True, keys=KEYS), mock.Mock(record_save=lambda *_: 0)
    completer = completion.Completer(enclave, store, keys, metrics := Metrics(), witnesses)
    table = read_table(options.directory, create_mask(count))
    generator, totals, changes = np.random.default_rng(options.seed), Counter(), Counter()
    for section in split_table(recording, table, options.batch_size):
        batch, answers = RecordedBatch(section, roster), {"first": [None] * len(section.queries)}
        late_silos = generator.choice(count, options.late_count, replace=False)
        if options.late_holder_share:
            late_silos = await choose_holders(completer, batch, chain, options.late_holder_share)
        for name, silos, share in (
            ("first", late_silos, 0),
            ("supplement", [], 1),
            ("whole", [], 0),
        ):
            batch.set_late_silos(silos)
            records.MAX_LATE_SHARE, byte_count = share, metrics.saved_byte_count
            answers[name], cpu_s = await complete_batch(completer, batch, answers["first"])
            totals[f"{name}_us"] += 1e6 * cpu_s
            totals[f"{name}_bytes"] += metrics.saved_byte_count - byte_count
        late_names = {policy.member_names[silo] for silo in late_silos}
        for pair in zip(answers["supplement"], answers["whole"], strict=True):
            ours, whole = (list_grades(each, chain) for each in pair)
            for silo in ours.keys() | whole.keys():
                grades = [
                    {False: "match", True: "possible"}.get(x.get(silo)) for x in (whole, ours)
                ]
                changes["late" if silo in late_names else "earlier", *grades] += 1
    print(*(f"{name}={value / len(recording.queries):.0f}" for name, value in totals.items()))
    for (kind, whole, supplement), member_count in sorted(changes.items(), key=str):
        print(f"{kind} {whole=} {supplement=} {member_count=}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--silo-count", type=int, help="use only the largest silos")
    parser.add_argument("--batch-size", type=int, default=6)
    parser.add_argument("--late-count", type=int, default=6)
    parser.add_argument("--late-holder-share", type=float, help="use with --batch-size 1")
    parser.add_argument("--seed", type=int, default=0)
    asyncio.run(run_variants(parser.parse_args()))


if __name__ == "__main__":
    main()
