# A retraction removed a row with the same text and another title or time

**Found by:** a model-written test of this release

**How it showed:** 5,000 rows without a key had one sentence, and an account as their title. Retracting 100 of them retracted 112. Release 0.5.0 retracted 100.

**Cause:** A text key has 2 bytes for the time and 2 for the title, so 1 in 65,535 pairs with the same words and fields was taken for a copy.

**Fix:** If a record and its copy are both stored, their times and titles themselves are compared.
The bug remains where only the digests exist: for a deleted record, and at an import of a new row or into a recovering silo. After 150 of 3,000 such rows were retracted, a recovery lost 11 others.
Longer digests need another format of the retraction set, and were not attempted.

**Cost:** Up to four hashes for each copy that is found; not timed.

**Test:** `tests/ingest/test_digest_collisions.py`, with strict expected failures for the remainder
