# Repeating a listed file reverted a correction made after the review

**Found by:** an independent, model-written test of the upgrade.

**How it showed:** February's file was imported after `prepare-upgrade`. Importing January's again, as `status` said, undid its correction and
restriction.

**Cause:** Only the review chose the rows to skip.

**Fix:** The first import of a path that an earlier release imported keeps, and names, each stored version that arrived after the file's last
modification. It still adds markings to the same text, and replaces the versions that the ledger lists for that path. The review's keys remain for
documents from before 0.3.0, which have no arrival time.

**Cost:** If this release reads a row of a batch of over 2,000 documents as other text, that first import skips and names it. A file that was copied
or touched since is protected only by the review.

**Test:** `test_first_repetition_keeps_later_versions` in `tests/silo/test_upgrade_repetitions.py`.
