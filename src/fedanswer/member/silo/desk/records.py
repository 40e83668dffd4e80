"""Opens a member's own records by the references that answers cite."""

import time
from collections.abc import Sequence

from fedanswer.common.errors import RefusalError
from fedanswer.member.follow_up.threads import OpenedRecord
from fedanswer.member.silo.release.finding_references import resolve_finding_references
from fedanswer.member.silo.release.gate import Gate
from fedanswer.member.silo.standby.copied_log import CopiedLog
from fedanswer.member.storage.collection import Collection


def resolve_references(
    collection: Collection, log: CopiedLog, references: Sequence[str]
) -> list[str | None]:
    """Return the document ID of each citation's or finding's reference, or None."""

    def decode_reference(reference: str) -> bytes:
        try:
            return bytes.fromhex(reference)
        except ValueError:
            return b""

    references = resolve_finding_references(log.directory, references, log.copy)
    return collection.resolve_references(list(map(decode_reference, references)))


def open_records(
    collection: Collection, log: CopiedLog, gate: Gate, references: Sequence[str]
) -> list[OpenedRecord]:
    """A record that was retracted, deleted or restricted since its citation is `removed`.

    Raises RefusalError while the disk may lack such a change. It relies on the lease, because a
    read of the fence would show the stores' hosts when a record was opened.
    """
    if gate.is_recovering or time.monotonic() > gate.lease_end_s:
        message = (
            "The silo lacks an import or the stores' confirmation, so a record's restriction or "
            "retraction may be missing. See `fedanswer silo status`"
        )
        raise RefusalError("unavailable", message)
    document_ids = resolve_references(collection, log, references)
    known_ids = list(filter(None, document_ids))
    documents = collection.store.read_by_ids(collection.store.snapshot, known_ids)
    retracted_ids = collection.find_retracted(known_ids)

    def open_record(reference: str, document_id: str | None) -> OpenedRecord:
        if document_id is None:
            return OpenedRecord(reference=reference, state="unknown")
        document = None if document_id in retracted_ids else documents.get(document_id)
        if document is None or document.tombstone or document.is_restricted:
            return OpenedRecord(reference=reference, document_id=document_id, state="removed")
        return OpenedRecord(
            reference=reference,
            document_id=document_id,
            state="stored",
            type=document.type,
            title=document.title,
            created_at=document.created_at,
            text=document.text,
            fields=[(field.label, field.value) for field in document.fields],
        )

    return list(map(open_record, references, document_ids))
