# A list of boxes after a label was read as a table

**Found by:** `test_only_the_checked_option_matches`, after the [pattern models of 0.5.0](../restored-pattern-models.md) were restored

**How it showed:** `Type:  [x]  Romance scam`, above two unchecked options, was quoted as `Type: [ ]; Romance scam: Check washing`. The unchecked options were full matches.

**Cause:** The label, the box and the first option passed for a header. The refitted models had graded the rewritten text lower, which hid this.

**Fix:** A line whose second cell starts with a box starts no table if the next line starts with a box too.

Of 216 generated lists, 16 had no full match of the checked option, and none has now. Those with a full match of an unchecked option fell from 103 to 84.

**What remains:** Those 84 have round boxes, `( )`, or a bar between each box and its option. Neither negates the option, as in 0.5.0.

**Test:** `tests/importers/test_boxes_and_struck_text.py`
