# A redaction in a later batch leaves its original

**Found by:** a model-written test of the [recovery of redacted rows](bug-recovery-restores-redacted-original.md), with one row in each batch.

**How it shows:** A dated export repeats a row and redacts the next to `[Withheld]`. If they are in two batches, the original stays searchable. Commit c2f7c86 replaced it in a similar case.

**Cause:** A placeholder replaces another path's row only if its file repeats stored rows of the group. `match_edits` sees only one batch.

**Status:** Open. No fix was attempted.

**Test:** `test_redaction_in_a_later_batch_replaces_its_original` in `tests/silo/test_row_versions.py`, expected to fail.
