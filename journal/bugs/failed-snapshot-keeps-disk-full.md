# A snapshot that filled the disk and failed did not return the space

**Found by:** a model-written test of the [snapshot's transaction](../snapshot-transaction.md)

**How it showed:** A snapshot failed with `storage_failed` on a disk that had had 50 MiB free. Its segments were removed, but 28 MiB were still in use 40 s later, and no file accounted for them.

**Cause:** The failed batch's exception and its future form a reference cycle, whose frames hold every staged segment and its descriptor. A silo seldom runs a full garbage collection.

**Fix:** The scrubber, which runs every 3 s, collects garbage while a discarded segment is still open.
One collection at the end of the request lost: in one of three runs the batch's thread still held the future.

**Cost:** One full collection after a failed write.

**Test:** `tests/ingest/test_transaction.py::test_failed_snapshot_closes_its_segments`
