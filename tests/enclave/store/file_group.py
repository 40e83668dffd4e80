"""Three replicas on real files, in one process and in virtual time."""

from contextlib import ExitStack, closing
from itertools import count

from fedanswer.common.replication.messages import Sender
from fedanswer.enclave.store.file_log import RETAINED_PREFIX, FileLog
from fedanswer.enclave.store.replica import Replica
from fedanswer.enclave.store.storage import Storage

SLOTS = range(3)


class FileGroup:
    def __init__(self, directory):
        self.directories = [directory / f"store-{slot}" for slot in SLOTS]
        self.replicas, self.logs = {}, {}
        self._resources = ExitStack()
        self._clock_s, self._boot_numbers = count(step=0.25), count()
        for slot in SLOTS:
            self.directories[slot].mkdir(exist_ok=True)
            self.restart_store(slot)
        self.synchronize_stores()

    def restart_store(self, slot):
        self.logs[slot], retained_log = (
            self._resources.enter_context(closing(FileLog(self.directories[slot], 6000, prefix)))
            for prefix in ("", RETAINED_PREFIX)
        )
        storage = Storage(self.logs[slot], len(SLOTS), 120_000, retained_log)
        self.replicas[slot] = Replica(
            slot, b"%08d" % next(self._boot_numbers), storage, lambda: True
        )

    def write_records(self, records):
        for replica in self.replicas.values():
            for start in range(0, len(records), 8):
                replica.storage.write_snapshot_if_due()
                replica.storage.commit_records(records[start : start + 8])

    def exchange_messages(self):
        for replica in self.replicas.values():
            requests = replica.process_batch([], now_s := next(self._clock_s)).requests
            while requests:
                replies = [
                    (Sender("store", slot=peer), self._call_store(peer, request, now_s))
                    for peer, request in requests
                ]
                requests = replica.process_batch(replies, now_s).requests

    def synchronize_stores(self):
        """Exchange messages until every store is ready."""
        for _ in range(200):
            self.exchange_messages()
            if all(replica.is_ready for replica in self.replicas.values()):
                return
        raise AssertionError("A store is not ready")

    def close(self):
        self._resources.close()

    def _call_store(self, slot, request, now_s):
        # At an earlier time none of the peer's own requests, which would be dropped, is due.
        return self.replicas[slot].process_batch([(Sender("store"), request)], now_s - 1).replies[0]
