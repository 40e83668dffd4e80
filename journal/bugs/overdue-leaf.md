# A leaf that answered pings, but did not deliver, kept its silos out of second answers

**Found by:** a national run, in which about one leaf's silos were missed for 14 s after a provider's return.

**How it showed:** with the routes logged, [later runs](../national-runs.md#the-twelfth-run) showed it for a leaf with a fifth of a CPU, and for the leaves of a machine whose network stalled. The first run had no such log, so its cause is inferred.

**Cause:** there were two.

- Any message counted as a sign of life. A starved leaf was up to 3.9 s behind, but never silent, and counted the votes against it as late. Once it was avoided, its open batches were not sent again.
- Only an eighth of the leaves are avoided, and they were chosen by key. Two leaves whose pings were merely late held both places, while two others missed most deadlines for 6 s and more. A restarted machine's two leaves call themselves slow for as long as silos keep returning, which was those 14 s.

**Fix:** 1.3 s after a batch left, its root compares the leaves' shares of silos without a response. It gives up a leaf that exceeds the median by a quarter, sends its open batches through others, and uses it again only after it has read the vote.
That vote, and the one after a timeout, last 20 s instead of 10. The leaf then publishes that it has failed, and all roots avoid such leaves first.

The first attempt had no vote: each root avoided its own overdue leaves for 10 s, beside the slow ones. On unsteady machines the roots disagreed, up to four leaves' load moved, and [the service collapsed](../national-runs.md#the-thirteenth-run).

**Cost:** one verdict resends up to 1.3 s of a leaf's batches, once in 10 s for each leaf, and for an eighth of the leaves at a time. A leaf that was paused stays unused for 20 s. If more than an eighth fail, the others' silos are still missed.
A leaf of 0.5.0 only stays slow for longer, and a root of 0.5.0 ignores the new field.

**Test:** `tests/aggregator/test_overdue_leaves.py`, and [the fourteenth run](../national-runs.md#the-fourteenth-run).
