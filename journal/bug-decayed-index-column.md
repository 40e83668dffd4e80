# A decayed index column can change answers (partly open)

**Found by:** reading the limits that the documentation stated.

**How it showed:** A mapped segment's page that the disk returns altered, with no error and no write, is used until the hourly pass. A
changed text offset quoted the unmasked document. A changed term hides its holder.

**Cause:** Checksums cover whole columns, and kernels read the mapping directly.

**Fix:** An excerpt must now lie in its record's masked text, or the query fails at this silo. A hidden holder and a
misplaced masked excerpt remain possible. Closing that needs either the whole index in private memory, or a check of each page when the
kernel reads it, as file systems with checksums make. Neither was built.

**Test:** `test_decayed_text_offset_quotes_no_unmasked_byte` in `tests/index/test_damage.py`. `test_decayed_term_never_hides_its_holder` is
expected to fail.
