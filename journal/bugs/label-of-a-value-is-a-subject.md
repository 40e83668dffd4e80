# The label of a value was searched as a name

**Found by:** a model-written test of the changes since 0.5.0

**How it showed:** With `select="all"`, a request for `MAC c6f3.e2c5.75a1` also asked for the name `MAC`, so every record with that label was a full match. Release 0.5.0 did so too, unless the request cited section 314(b).

**Cause:** Any capitalized unfamiliar word of a case is a candidate.

**Fix:** A doubtful name without a cue is none if it is a value's label, and a value follows it.

**Cost:** In `Mac 415-555-0134`, a person called `Mac` can be a pattern word.

**Test:** `tests/query/test_selection.py::test_label_of_a_value_is_no_candidate`
