"""A silo's document store and import recovery in this process, with a ledger in memory."""

import asyncio
import shutil

import numpy as np

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.importers.identity import compute_fingerprint
from fedanswer.member.silo.admin.file_spans import FileSpan
from fedanswer.member.silo.import_journal import ImportJournal
from fedanswer.member.silo.import_session import open_session
from fedanswer.member.silo.imports import ImportTracker
from fedanswer.member.silo.ledger import (
    Bundle,
    Import,
    LedgerState,
    Retraction,
    decode_entry,
    encode_entry,
)
from fedanswer.member.silo.legacy_imports import compute_batch_digest
from tests.index.support import open_collection

BATCH_DOCUMENT_COUNT = 3


def create_legacy_entry(token, source, documents):
    """Return the entry of a release before 0.4.0. Over 3 documents stand for over 2,000."""
    fingerprints = list(map(compute_fingerprint, documents))
    listed = b"".join(fingerprints if len(fingerprints) <= 3 else fingerprints[:1])
    digest, sequence = compute_batch_digest(fingerprints), (0, int.from_bytes(token))
    return Import(token, source, len(documents), digest, listed, sequence)


class Stores:
    """`is_lost` decides for each entry of a failing append whether the stores lack it."""

    def __init__(self):
        self.payloads, self.boot_counter, self.is_lost = [], 0, None


class Machine:
    def __init__(self, directory, stores):
        self.directory, self.stores = directory, stores
        self.local_payloads, self.collection = [], None

    def start_silo(self):
        self.stop_silo()
        self.stores.boot_counter += 1
        self.stores.payloads = list(dict.fromkeys(self.stores.payloads + self.local_payloads))
        state = LedgerState(map(decode_entry, self.stores.payloads))
        self.collection = open_collection(self.directory)
        self.collection.replay_retractions(list(state.retracted_ids), [])
        self.imports = ImportTracker(self.collection)
        self.imports.load_ledger(state, self.stores.boot_counter)
        self._journal = ImportJournal(self.imports, self)

    def stop_silo(self):
        """Pending entries are lost, as in a crash."""
        if self.collection:
            self.collection.close()
        self.collection = None

    def replace_disk(self, backup_directory=None):
        self.stop_silo()
        shutil.rmtree(self.directory, ignore_errors=True)
        if backup_directory:
            shutil.copytree(backup_directory, self.directory)
        else:
            self.local_payloads = []
        self.start_silo()

    async def append_entries(self, bundles):
        for entry in (entry for bundle in bundles for entry in bundle.entries):
            self.local_payloads.append(payload := encode_entry(Bundle((entry,))))
            if not (self.stores.is_lost and self.stores.is_lost()):
                self.stores.payloads.append(payload)
        if self.stores.is_lost:
            raise RefusalError("unavailable", "No majority of stores confirmed the change")

    def record_imports(self):
        asyncio.run(self._journal.append_pending_entries())

    def run_import(
        self,
        source,
        documents,
        batch_size=BATCH_DOCUMENT_COUNT,
        *,
        spans=(),
        modified_at_s=None,
        rejected_count=0,
        **options,
    ):
        """Yield after each commit. The import is acknowledged once the generator has ended.

        `spans` has one element for each document. With `modified_at_s`, `source` is their file.
        """
        if modified_at_s is not None:
            spans = [FileSpan(source, modified_at_s, 1)] * len(documents)
        self.blocked_ids, self.guessed_ids = [], []
        with open_session(self.imports, source, **options) as session:
            for start in range(0, len(documents), batch_size):
                encoded = encode_message(documents[start : start + batch_size])
                batch = session.create_batch(
                    encoded, self.blocked_ids.extend, spans[start : start + batch_size]
                )
                yield self.collection.import_batch(batch)
            session.end_input(rejected_count)
        self.guessed_ids, self.kept_ids = list(session.guessed_ids), list(session.kept_ids)
        self.record_imports()
        session.check_result()

    def import_documents(self, source, documents, **options):
        return list(self.run_import(source, documents, **options))

    def retract_documents(self, document_ids):
        items = [*self.collection.expand_retraction(document_ids).items, *document_ids]
        self.stores.payloads.append(encode_entry(Retraction(tuple(items))))
        self.collection.retract_documents(document_ids)
        self.imports.discard_retracted(document_ids)

    def accept_loss(self):
        self.imports.accept_loss()
        self.record_imports()

    def list_missing_sources(self):
        return [item.source for item in self.imports.get_missing_imports()]

    def read_documents(self):
        store = self.collection._store
        snapshot = store.snapshot
        locations = [i << 32 | np.flatnonzero(v.is_live) for i, v in enumerate(snapshot.views)]
        documents = store.read_documents(snapshot, np.concatenate([np.empty(0, int), *locations]))
        return {document.id: document for document in documents}
