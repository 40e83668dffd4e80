"""The invariants that every simulated run must keep."""

from collections import Counter, defaultdict

from fedanswer.common.replication.messages import NO_BOOT, get_majority


class InvariantError(Exception):
    """The message starts with the name of the invariant."""


class Checker:
    def __init__(self, slot_count):
        self.saved_answers = {}
        self.released_counts = Counter()
        self.latest_voters = {}  # By slot: the greatest incarnation that has voted, and its state.
        self._majority = get_majority(slot_count)
        self._acknowledged_entries = defaultdict(list)
        self._replayed_states = defaultdict(dict)

    def get_opened_boots(self):
        return {member: max(states) for member, states in self._replayed_states.items()}

    def record_voter(self, replica):
        incarnation, _ = self.latest_voters.get(replica.slot, (NO_BOOT, None))
        if replica.incarnation > incarnation:
            self.latest_voters[replica.slot] = replica.incarnation, replica.storage
            for key in self.saved_answers:
                self._check_durability(key)

    def record_saved_answer(self, key, payload):
        self.saved_answers[key] = payload
        self._check_durability(key)

    def check_reported_fences(self, expected_boots, fences):
        for member, boot in expected_boots.items():
            if fences.get(member, NO_BOOT) < boot:
                raise InvariantError(f"fencing: an append did not report {boot} of {member}")

    def record_opened_ledger(self, member, boot, state):
        self._replayed_states[member][boot] = state
        for writer_boot, entry in self._acknowledged_entries[member]:
            self._check_replay(writer_boot, entry, boot, state)

    def record_acknowledged_entry(self, member, writer_boot, entry):
        self._acknowledged_entries[member].append((writer_boot, entry))
        for boot, state in self._replayed_states[member].items():
            self._check_replay(writer_boot, entry, boot, state)

    def record_release(self, account, passage_count, limit):
        self.released_counts[account] += passage_count
        if self.released_counts[account] > limit:
            raise InvariantError(f"limit: {account} received more than limit={limit} passages")

    def _check_durability(self, key):
        # A store that has lost its disk still counts until its successor votes.
        copy_count = sum(
            key in storage.inventory or key in storage.archived
            for _, storage in self.latest_voters.values()
        )
        if copy_count < self._majority:
            raise InvariantError(f"durability: a saved answer has copy_count={copy_count}")

    def _check_replay(self, writer_boot, entry, reader_boot, state):
        if writer_boot < reader_boot and state.apply_entry(entry):
            raise InvariantError(f"ledger: {reader_boot} did not replay the acknowledged {entry}")
