# New rejections refused ordinary rows

**Found by:** an independent, model-written comparison of the readers with commit c2f7c86.

**How it showed:** White text on a conditional fill or a dark table, a CSV row with more trailing delimiters than the others, and the date `26/03/25` were rejected.

**Cause:** Only a cell's own fill counted. A surplus cell was taken for a fragment of text even if it was a flag. A slashed date was also read with its year first.

**Fix:** An unfilled cell in such a range has an unknown background. A fragment is neither empty nor a flag. The check of slashed dates is removed, since no rule separates `26/03/25` from `25/03/14`.

**Cost:** As in 0.3.0, white text is quoted if its conditional format gives no dark fill, and a slashed date with a two-digit year first is misdated. Both have expected failures.

**Test:** the last four tests in `tests/importers/test_marking_boundaries.py`.
