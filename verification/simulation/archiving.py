"""The steps of `Archiver.archive_file` in virtual time, with archives that lose nothing.

Every store uploads without waiting for another, so segments overlap.
"""

from contextlib import suppress

from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.common.replication.streams import is_answer_stream
from fedanswer.enclave.store.inventory import iterate_keys
from fedanswer.enclave.store.manifests import Manifest
from fedanswer.enclave.store.storage import collect_payloads


def archive_log(store):
    """Delete prefixes of the log forever. The store may crash at each `yield`."""
    random = store.world.random
    while True:
        yield
        if store.replica.is_ready and random.random() < 0.02:
            with suppress(OSError):
                yield from _archive_prefix(store, random.randint(0, len(store.log.frames)))


def read_answer(store, key):
    storage = store.replica.storage
    if record := storage.read_record(key):
        return record.payload
    for archived in storage.manifests.find_ranges(*key, key.record_index + 1):
        payloads = store.world.archived_segments[archived.digest]
        return payloads[archived.first_ordinal + key.record_index - archived.start]
    return None


def _archive_prefix(store, frame_count):
    replica, storage = store.replica, store.replica.storage
    frames = [pair for pair in enumerate(store.log.frames[:frame_count]) if pair[1]]
    extents, payloads = collect_payloads(frames)
    answers = [extent for extent in extents if is_answer_stream(extent.stream)]
    if missing := [part for extent in answers for part in storage.archived.list_missing(extent)]:
        segment = [payloads[stream][index] for stream, index in iterate_keys(missing)]
        digest = compute_digest(encode_message(segment))
        store.world.archived_segments[digest] = segment
        yield
        replica.record_manifest(Manifest(digest, missing))
    for extent in answers:
        for archived in storage.manifests.find_ranges(*extent):
            while not replica.synchronizer.is_on_majority(archived.manifest_key):
                yield
    yield from replica.retire_records(extents)
    yield
    store.log.frames[:frame_count] = [None] * frame_count
    store.world.counters["deleted_frames"] += len(frames)
