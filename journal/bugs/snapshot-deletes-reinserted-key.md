# A snapshot deleted a key that a feed inserted during its analysis

**Found by:** a review of the [snapshot's transaction](../snapshot-transaction.md)

**How it showed:** A case was absent from an export, and the feed reopened it with a later version while the snapshot was being analyzed. The snapshot deleted it, until the next export.

**Cause:** Absent records were compared with the export's versions once, before the analysis. Their deletions have no version.

**Fix:** A deletion is skipped as `superseded` if a feed has since given the record another version, which is later than the export's or has no order with them.

**Cost:** The version of each absent record stays in memory until the commit. A feed without versions still loses such a key, as it does before the snapshot's start.

**Test:** `tests/ingest/test_transaction.py::test_absent_key_that_a_feed_inserts_meanwhile`
