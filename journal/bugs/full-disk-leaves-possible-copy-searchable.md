# After a retraction on a full disk, its possible copy was still cited

**Found by:** a model-written review of the unreleased [possible copies](../possible-copies.md)

**How it showed:** The retraction exited with 1. Once the disk had space, `status` listed the copy as not searched, and answers cited it until the retraction was repeated.

**Cause:** A copy is withheld by writing a restricted version. That write failed, and nothing repeated it.

**Fix:** After such a failure the silo answers nothing, and repeats the write at each upkeep. The same failure no longer ends a boot.
Removing the copy from the index in memory, as a retraction does, was rejected: the next merge would drop a row that may be another customer's.

**Cost:** A silo with a full disk is missed anyway. It now returns up to one upkeep interval later.

**Test:** `tests/silo/test_sources.py::test_possible_copy_is_withheld_after_a_retraction_on_a_full_disk`, and `tests/ingest/test_distinct_rows.py`
