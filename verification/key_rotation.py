"""Simulate key rotations and policy changes on the production chain, keyring and review logic.

An operator reboots aggregators from old policies, delays their jobs, and proposes any manifest
that it has collected. Members sign whatever passes their review. A seed reproduces the schedule.
"""

import argparse
import json
import sys
from collections import Counter
from contextlib import ExitStack, suppress
from functools import partial
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from fedanswer.common.crypto.members import decrypt_share, sign_policy
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol import policy_rules
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.proposals import Proposal
from fedanswer.enclave.aggregator import keyring
from fedanswer.member.governance.changes import PolicyChanges, create_successor
from fedanswer.member.governance.proposals import review_proposal
from tests.consortium import MemoryConsortium

STEP_COUNT = 300
AGGREGATOR_COUNT = 2
MAX_MEMBER_COUNT = 7


class InvariantError(Exception):
    pass


def prepare_manifest_late(self, holders):
    """Read the policy and the keys when the job runs, and not when it is requested."""
    if self.is_key_missing:
        raise FedanswerError("unavailable", "The key is missing")
    chain = self._chain
    return lambda: keyring.create_manifest(chain.current, chain.digests[-1], self.keys, holders)


def skip_majority_rule(condition, message, check_rule=policy_rules.check_rule):
    check_rule(condition or "could rebuild" in message, message)


# Each switches off a safeguard, so that a test can show that the checks detect its absence.
MUTATIONS = {
    "unbound_manifest": [
        (keyring.Keyring, "prepare_manifest", prepare_manifest_late),
        (policy_rules, "check_key_succession", lambda *_: None),
    ],
    "unchecked_shares": [(keyring, "is_valid_share", lambda *_: True)],
    "fixed_threshold": [(policy_rules, "check_rule", skip_majority_rule)],
}


class Aggregator:
    def __init__(self, signed_policies):
        self.chain = PolicyChain.from_genesis(signed_policies)
        self.keyring = keyring.Keyring(self.chain)
        self.jobs = []


class Simulation(MemoryConsortium):
    def __init__(self, seed):
        super().__init__(quorum=1)
        self.counters = Counter()
        self._random = Random(seed)
        self._keys_by_public_key = {keys.signing_key: keys for keys in self.keys.values()}
        self._aggregators = [
            Aggregator(self.chain.signed_policies) for _ in range(AGGREGATOR_COUNT)
        ]
        self._manifests = []  # With the roster that each was requested for.
        self._answer_keys = set()  # The epoch and key of every saved answer.

    def run_steps(self):
        weights = {
            self._reboot_aggregator: 2,
            self._deliver_policies: 4,
            self._deliver_shares: 4,
            self._deliver_peer_keys: 1,
            self._request_manifest: 3,
            self._run_job: 5,
            self._propose_manifest: 3,
            self._propose_roster: 0.5,
            self._save_answer: 3,
        }
        for step in self._random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            step(self._random.choice(self._aggregators))

    def _reboot_aggregator(self, aggregator):
        version = self._random.choice([1, self._random.randint(1, self.chain.version)])
        index = self._aggregators.index(aggregator)
        self._aggregators[index] = Aggregator(self.chain.signed_policies[:version])

    def _deliver_policies(self, aggregator):
        aggregator.chain.extend(self.chain.signed_policies)

    def _deliver_shares(self, aggregator):
        policy = aggregator.chain.current
        for name, keys in self._get_roster_keys(policy).items():
            if (share := decrypt_share(policy, name, keys)) and self._random.random() < 0.8:
                if self._random.random() < 0.1:
                    share = bytes([share[0] ^ 1]) + share[1:]
                if job := aggregator.keyring.add_share(name, share):
                    aggregator.jobs.append(partial(self._finish_recovery, aggregator, job))

    def _finish_recovery(self, aggregator, job):
        try:
            self.counters["recoveries"] += aggregator.keyring.accept_keys(job())
        except FedanswerError:
            raise InvariantError("Accepted shares did not rebuild the key") from None

    def _deliver_peer_keys(self, aggregator):
        if keys := self._random.choice(self._aggregators).keyring.keys:
            self.counters["peer_transfers"] += aggregator.keyring.accept_keys(keys)

    def _request_manifest(self, aggregator):
        members = self._choose_roster(aggregator.chain.current.members)
        with suppress(FedanswerError):
            job = aggregator.keyring.prepare_manifest(members)
            aggregator.jobs.append(lambda: self._manifests.append((members, job())))

    def _run_job(self, aggregator):
        if aggregator.jobs:
            aggregator.jobs.pop(self._random.randrange(len(aggregator.jobs)))()

    def _propose_manifest(self, _):
        if self._manifests:
            members, manifest = self._manifests.pop()
            self._propose_policy(members, self.attest_manifest(manifest))

    def _propose_roster(self, _):
        self._propose_policy(self._choose_roster(self.chain.current.members), None)

    def _save_answer(self, aggregator):
        if keys := aggregator.keyring.keys:
            self._answer_keys.add((len(keys) - 1, keys[-1]))
            self.counters["answers"] += 1

    def _choose_roster(self, members):
        roster = {member.name: member for member in members}
        change = self._random.choice(["none", "none", "none", "add", "remove", "replace_key"])
        name = self._random.choice(list(roster))
        if change == "remove" and len(roster) > 2:
            del roster[name]
        elif change == "replace_key" or (change == "add" and len(roster) < MAX_MEMBER_COUNT):
            name = f"bank-{len(self._keys_by_public_key)}" if change == "add" else name
            roster[name] = self.create_member(name)
            self._keys_by_public_key[roster[name].signing_key] = self.keys[name]
        return tuple(roster.values())

    def _get_roster_keys(self, policy):
        return {each.name: self._keys_by_public_key[each.signing_key] for each in policy.members}

    def _propose_policy(self, members, storage_key):
        chain = self.chain
        policy = create_successor(chain, PolicyChanges(storage_key=storage_key))
        policy = replace(policy, members=members, signature_threshold=len(members) // 2 + 1)
        candidates = list(self._get_roster_keys(chain.current).items())
        signers = dict(self._random.sample(candidates, chain.current.signature_threshold))
        signed = sign_policy(policy, signers)
        try:
            review_proposal(Proposal(signed.body), chain)
        except FedanswerError:
            self.counters["rejected_proposals"] += 1
        else:
            chain.extend([signed])
            self.counters["rotations" if storage_key else "other_policies"] += 1
            self.check_invariants()

    def check_invariants(self):
        policy = self.chain.current
        if policy.key_manifest is None:
            return
        self.keys = self._get_roster_keys(policy)
        if not self._answer_keys <= set(enumerate(self.recover_keyring().keys)):
            raise InvariantError(f"A cold start under version={policy.version} loses saved answers")
        if policy.key_manifest.threshold <= len(policy.members) // 2:
            raise InvariantError(f"A minority can rebuild the key under version={policy.version}")


def run_simulation(seed, mutation=None):
    """Return the counts of events, or raise InvariantError."""
    with ExitStack() as patches:
        for arguments in MUTATIONS[mutation] if mutation else ():
            patches.enter_context(patch.object(*arguments))
        simulation = Simulation(seed)
        simulation.run_steps()
        simulation.check_invariants()
    return simulation.counters


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=200)
    parser.add_argument("--mutation", choices=MUTATIONS)
    arguments = parser.parse_args()
    totals = Counter(seeds=arguments.seed_count, failed_seeds=0)
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
        try:
            totals.update(run_simulation(seed, arguments.mutation))
        except InvariantError as error:
            print(f"seed={seed} {error}", file=sys.stderr)
            totals["failed_seeds"] += 1
    print(json.dumps(totals))
    return int(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    sys.exit(main())
