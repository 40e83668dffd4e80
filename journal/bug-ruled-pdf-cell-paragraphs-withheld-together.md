# The paragraphs of a cell were withheld together

**Found by:** an independent, model-written test of this release's changes to the readers.

**How it showed:** An account in one paragraph of a ruled cell was missed, because the next mentioned a SAR.

**Cause:** A cell's paragraphs became one sentence.

**Fix:** A PDF's cell keeps its paragraphs. In every format, one of three or more words ends with a period if a capitalized phrase follows.

**Cost:** None.

**Test:** `test_paragraphs_of_a_ruled_cell_are_withheld_apart` in `tests/importers/test_pdf_tables.py`.
