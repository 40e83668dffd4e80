# Releases just after a failure of the log's copy could vanish without a notice

**Found by:** the project's own list of what remained.

**How it showed:** If the disk was lost within 3 s of that failure, or 15 s with 3,000 members, `export-log` named no gap.

**Cause:** Anchors reached the ledger only with the periodic upkeep.

**Fix:** The first release that the copy lacks causes an anchor at once, so a report names that file. A first version did not wait for it, which left one round trip
uncovered, and any time without the stores. Now replies wait for that anchor, if the copy fails or its own storage hangs. Once the copy has made progress, the next failure needs a new anchor.

**Cost:** One ledger append for each failure. If the stores are unreachable too, the silo is missed. The first answer after a failure took 46 to 93 ms, against 31 to 43 ms before it, and later ones
took no longer (one silo and replica on two busy cores, three runs of 100 questions).

**What remains:** A copy that lags, or is catching up, can have the anchored record and lack later ones. If the disk is lost then, up to 3 s of releases vanish without a notice.
A build in which every uncopied release waited for its own anchor wrote 101 to 103 ledger records for 100 questions, against 2 to 3, and their p50 was 50 to 72 ms, against 34 to 39.
It was rejected: all silos see every batch, so one provider's slow storage would multiply the stores' writes by the batch rate. For the same reason, a slow disk of `data/` or `trust/` holds no reply.

**Test:** `test_release_that_a_failed_copy_lacks_follows_its_anchor` in `tests/silo/test_release_copy.py`. `test_loss_of_the_disk_while_the_copy_lags_is_reported` is expected to fail.
