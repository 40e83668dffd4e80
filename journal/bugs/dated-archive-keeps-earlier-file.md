# A dated archive left the earlier copy of a marked or edited file searchable

**Found by:** a model-written test of this release

**How it showed:** With `--mode upsert`, `cases-0110.zip` had a file with a new legend and an edited one. Both texts of `cases-0109.zip` stayed cited.

**Cause:** The ID of a file includes the name of its archive.

**Fix:** A file whose first or last line is a legend restricts the file that its source has from another archive, with the same path inside and the rest of the text.
The edit stays open, because two histories have the same inputs: `1.txt` of a second archive may be an edit, or the first record of another batch. IDs without the name of the archive would silently replace the records of such jobs, and would change stored IDs. The manual says to give successive exports one name.

**Cost:** An edited file stays beside its earlier copy until a snapshot, and snapshots under new names give new references.

**Test:** `tests/ingest/test_dated_archives.py`, with an expected failure for the edit
