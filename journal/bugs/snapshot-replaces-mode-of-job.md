# One snapshot made a daily job of changes delete its source

**Found by:** a model-written test of the upgrade steps for 0.6.0

**How it showed:** A job passed only `--source`, and relied on the remembered `upsert`. After the snapshot that an upgrade or a recovery asks for, its next run deleted all 60 other records, with exit code 0.

**Cause:** Each `--mode` replaced the remembered one.

**Fix:** `snapshot` replaces it only where no job can rely on it: the source has no documents, an import has failed with `mode_required`, or every import since the source was in `snapshot` mode has named its mode.
Deciding at the job's next run lost, because a small source's changes look like its export.

**Cost:** A source that changes from a feed to snapshots must pass `--mode snapshot` each time. Otherwise nothing absent is deleted; `silo status` shows the mode.

**Test:** `tests/ingest/test_snapshots.py::test_snapshot_leaves_the_mode_on_which_a_job_relies`
