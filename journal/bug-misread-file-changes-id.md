# Open: a misread file that 0.3.0 retracted returns

**Found by:** the model that fixed `html_visibility_misjudged`, by reading the code.

**How it showed:** An HTML page, PDF or message has links, fields or attachments, and 0.3.0 also dropped or revealed some of its text. If 0.3.0
retracted it, the next import stores it.

**Cause:** Such a file's ID is derived from the text that is read, which the fix has changed. A retraction of 0.3.0 keeps only the ID.

**Fix:** Partial. A page also has the ID of its reading without any style, which covers one whose hidden text was all revealed. A stored misread
file is outdated by the upgrade; if its ID has changed, it stays so until `accept-loss --outdated`.

**Not chosen:** Keeping the faulty readers to compute their IDs, as `flat_text.py` does for 0.2.0: a second copy of the HTML and PDF readers, and
twice their time for every such file.

**Cost:** Retract it again.

**Test:** `test_retraction_of_a_misread_page_with_a_link_holds` in `tests/silo/test_record_identity.py`, expected to fail.
