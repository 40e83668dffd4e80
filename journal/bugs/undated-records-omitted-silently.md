# A date filter omitted undated records without naming their member

**Found by:** a model-written test of 0.5.0

**How it showed:** `account N since March 2026` said that no other member had matching records, although one held the account in a file without a date.

**Cause:** A filter omits undated records by definition, and no reply said that a silo had any.

**Fix:** A silo with a searchable undated record says so on the first page of each dated query, and `not_searched` names it. The flag depends on neither the subject nor withheld text.
It uses the two page states that only a later page can have, so no reply or record grows. Silos send it only for record format 7. Screenings and a watch's checks have no date filter, so they never have it.

**Rejected:** Listing undated records as possible matches breaks the documented filter. A flag for the subject's own undated records would confirm a holder without a charge or a log entry.

**Cost:** One bit of memory for each passage, and 24 µs for each deletion from a segment of 3.4 million. At a silo with undated records, a batch of 16 takes 1.5 µs longer, or 15 µs if it has a date filter. A member is named even if none of its undated records would match.

**Test:** `tests/silo/test_page_history.py`, `tests/answers/test_formats.py`
