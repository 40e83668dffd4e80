# A decayed index column can change answers (partly open)

**Found by:** reading the limits that the documentation stated.

**How it showed:** A mapped segment's page that the disk returns altered, with no error and no write, is used until the hourly pass. A
changed text offset quoted the unmasked document. A changed term hides its holder.

**Cause:** Checksums cover whole columns, and kernels read the mapping directly.

**Fix:** An excerpt must lie in its record's masked text, or the query fails at this silo. A silo also copies each compressed segment's index to private memory,
and verifies the copy. Where that would leave too little memory, the index stays mapped, and a hidden holder remains possible. Closing that needs a check of each
page when the kernel reads it, as file systems with checksums make.

**Failed attempts** for a mapped index, on a busy AMD EPYC:

| Attempt | Result |
|---|---|
| Verify the mapped columns after each batch | 7 GiB/s from memory, and such an index is read from the disk: seconds for each batch, so the silo would miss every deadline |
| Unmap the index before each batch, find the touched pages in `/proc/self/pagemap`, and verify them | 55 ms for 2,000 pages of a 16 GiB mapping, with batches in sequence. A page that the kernel evicts after its use, as it does in this very case, escapes the check or is read again. |
| Refuse to map | The silo would stop answering when another process takes memory. That is certain harm, against a fault that checksums of the disk nearly always turn into an error. |

**Cost:** The index takes private memory instead of page cache, and is read once more when its segment is opened.

**Test:** `test_decayed_text_offset_quotes_no_unmasked_byte` and `test_decayed_term_never_hides_its_holder` in `tests/index/test_damage.py`.
`test_decayed_term_hides_no_holder_of_an_index_that_exceeds_memory` is expected to fail.
