# Short passages hide a record that lacks a word of the pattern (open)

**Found by:** a review of the limits in a silo's search.

**How it showed:** For `mobile check washing`, three notes of the one word `Washing.` outrank a long record with `check washing`. The member is not listed, and the answer has no notice or next page.

**Cause:** A silo ranks by BM25, and only the enclave's model grades. A silo can find the passages with [all words](bug-short-passages-hide-exact-phrase.md), but not those that the model would accept without some.

**Measured:** All ten pages of 2,416 patterns of the quality sets, with 16 silos and no word vectors. Of 7,505 holders, 7,050 are listed on page 1 and 82 only on a later page. Paging ends before 6 of those.

**Failed attempts:** A notice whenever a silo has further candidates would be on almost every pattern's answer. An exact announcement of the next page, simulated from the ten pages, would end before a citation
for 127 patterns against 128, since such records follow a page without any.

**Test:** `test_short_passages_do_not_hide_a_record_that_lacks_one_word` in `tests/answering/test_known_issues.py`, which is expected to fail.
