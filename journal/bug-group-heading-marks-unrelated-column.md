# A group heading marked an unrelated column

**Found by:** an independent, model-written test of this release's changes to the readers.

**How it showed:** `Closed` = Y restricted a row, because `Restricted` was merged above two earlier columns, or `Confidential` stood in the row above.

**Cause:** A group reached to the end of the row.

**Fix:** In a workbook, a merged heading above the header ends with its merge.

**Still open:** Without a merge, as in any CSV file, `Confidential` in a title row cannot be told from a heading above several columns. Ending it at its own column would leave a row with Y in the group's second column searchable, so the row is restricted, and a notice names the file.

**Cost:** None.

**Test:** `test_merged_group_heading_marks_only_its_columns`, and the expected failure `test_unmerged_word_above_the_header_is_no_group_heading`, in `tests/importers/test_accounting.py`.
