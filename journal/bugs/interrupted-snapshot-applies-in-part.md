# A crash after the end of its input left a snapshot applied in part

**Found by:** a model-written test of 0.5.0

**How it showed:** The restarted silo answered from a mixture of old and new rows.

**Cause:** The spooled changes were committed in batches.

**Fix:** They are committed in [one transaction](../snapshot-transaction.md), with the deletions.

**Cost:** The disk holds both versions of every changed record until the commit. That entry has the times.

**Test:** `tests/ingest/test_transaction.py`
