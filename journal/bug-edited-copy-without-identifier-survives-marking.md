# Open: an edited row's earlier copy survives its marking

**Found by:** an independent, model-written test of the fixes of record identity, in process.

**How it showed:** A dated export edited the comment of a labelled row that has no ID and no identifier, and a later one restricted the row.
The first version stayed searchable. Of 282 random histories of such tables, 52 ended with a marked or retracted row searchable, against 54
at `9de34c4`. Only this kind was traced.

**Cause:** Across files, only an identifier or an unchanged narrative tells an edited row from a distinct one with the same label. Both are
kept, and the marking reaches only the later one.

**Fix:** None yet. An ID column avoids it.

**Test:** `test_marking_leaves_no_edited_copy_of_a_row_without_an_identifier` in `tests/silo/test_record_identity.py`, expected to fail.
