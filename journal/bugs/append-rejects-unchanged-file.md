# After an upgrade, `--mode append` rejected unchanged files

**Found by:** a model-run upgrade of a deployment of 0.5.0

**How it showed:** A job that repeated a directory exited with 1, and reported `changed_row` for each HTML file with boxes or struck text.

**Cause:** The readers now mark struck text and keep a box's place, so the text differed from the stored one.

**Fix:** A file or message may replace a stored text that has 0.5.0's form of it: the same words without the marks, or the same boxes as fields and no new word. That held for all 574 of 600 generated pages whose text differs between the releases.
Reading each file with a copy of 0.5.0's readers would be exact, and would double every import's parsing for good.

**Cost:** Until its first import by this release, an edit of such a file that only moves a tick, or strikes or removes words, is applied instead of rejected. So is, later too, one that only strikes words of a file without struck text.

**Test:** `tests/ingest/test_rereading.py::test_appended_file_gets_its_new_reading_but_no_edit`
