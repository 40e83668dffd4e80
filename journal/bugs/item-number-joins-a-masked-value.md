# A list's item number joined the masked value after it

**Found by:** `benchmarks.identifier_formats`

**How it showed:** The holder of `1) 8CDZY82043J992316` was not listed, and the answer had no notice.

**Cause:** The scanner reads `) ` as a telephone's separator, so the mask and its terms included the `1`.

**Fix:** A digit that starts a line before `) ` is no group of a value. Questions find 97.7% of the formats with seed 5, from 97.6%, and 97.6% with seed 6, from 97.4%. No holder was lost, and no false match added.

**What remains:** Of seed 5's 168 misses before the fix, 17 were listed as possible matches, 90 had a notice, 6 were refused and 55 were silent. Those have over 20 causes, none with more than six cases,
such as a sentence without a space after its period, or a country code on one side only. Without the masks of unlabelled values, 0.4.0 found 98.7%.

**Cost:** One comparison for each pair of adjacent numbers.

**Test:** `tests/answering/test_grades.py`
