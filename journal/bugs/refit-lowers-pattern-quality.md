# The refitted pattern models were worse than those of 0.5.0

**Found by:** `benchmarks.quality` on both versions

**How it showed:** 110 of 693 figures were lower. Short labels were full matches for 27% of their holders, against 57%.

**Cause:** The [refit for precision](../pattern-precision.md) was chosen on sets whose questions all have cues, and compared only with 0.4.0.

**Fix:** The models, their training and two rules are those of 0.5.0 again ([figures](../restored-pattern-models.md)).

**Cost:** The sets that guided the refit lose its precision.

**Test:** `python -m benchmarks.quality --in-process`. `tests/answering/test_matching.py` covers the one rule that changed.
