# Paging ended before the last record

**Found by:** independent, model-written tests of the client, the console and matching.

**How it showed:** With two subjects, `has_next_page` was false after 6 of 12 records.

**Cause:** A later page counted only the subjects on it, and the enclave compared that count with all pages. A pattern's records after a full page of subjects were not announced, nor were records after page 10.

**Fix:** A silo counts the records of all subjects. A full page announces another if the query has a pattern, and so does a match whose silo may have more passages with all of its words. Page 10 lists further records as not searched.

**Cost:** The last page can be empty. A reworded record after a page that ends with no match is not announced.

**Test:** `tests/answering/test_paging.py`.
