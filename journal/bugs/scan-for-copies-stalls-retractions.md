# Retracting a record that 0.5.0 deleted stalled every other retraction

**Found by:** a model-written test of this release

**How it showed:** An upgraded silo had 150,000 rows without a key. While 9,000 IDs that 0.5.0 had deleted were retracted, the retraction of another ID took 16 s. Searches were not delayed.

**Cause:** [The scan for their copies](retraction-of-deleted-record-leaves-copies.md) held the lock of all retractions.

**Fix:** Scans have their own lock.

**Cost:** A part that needs a scan reads its records twice. In the same scenario, the slowest other retraction took 0.28 s, and the 9,000 IDs 17 s instead of 20 (one run each, on shared cores).
A list still needs one scan for every 4,000 IDs, and none of its IDs is in effect before the last scan. Small requests that share a commit with such an ID wait too.

**Test:** `tests/ingest/test_copy_forms.py::test_other_retractions_commit_during_a_scan`
