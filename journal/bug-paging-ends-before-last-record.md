# Paging ended before the last record

**Found by:** independent, model-written tests of the client, the console and matching.

**How it showed:** With two subjects, `has_next_page` was false after 6 of 12 records.

**Cause:** A later page counted only the subjects on it, and the enclave compared that count with all pages. A pattern's records after a full page of subjects were not announced, nor were records after page 10.

**Fix:** A silo counts the records of all subjects. If the query has a pattern, a silo with a citation and a full page announces another. Page 10 lists further records as not searched.

**Failed attempt:** A page that ended with no citation announced another only if term frequencies allowed a further passage with all the words. Of 1,706 patterns of the quality sets, with 16 silos,
741 have a citation on page 2. That rule did not announce 40 of them, all possible matches. The present one leaves 1.

**Cost:** 746 of those patterns announce an empty page 2, against 184. A page without any citation announces nothing, since otherwise every pattern would have ten pages.

**Test:** `tests/answering/test_paging.py`.
