# A retraction during a recovery missed the file's copy in another format

**Found by:** a model-written review of the changes for 0.6.0

**How it showed:** A file was retracted while the disk lacked it, and removed from its directory. Its copy with other white space, or as HTML, was served after the recovery.

**Cause:** The ledger had only a digest of the exact text.

**Fix:** An entry also has a digest of each file's words, title and time, combined with its version. A recovering import compares its files, messages and rows without a key with that of each retracted file whose text is unknown.

**Cost:** 8 bytes of the ledger for each version of a file, and one normalization of its text at the commit. The copies of a retracted row or message, and of a file that 0.5.0 imported, are still missed.

**Failed attempt:** The same digest for every record, with its fields' values, reached 3 of 12 copies of a retracted row with a key (four kinds of row, three kinds of copy; a complete silo removes all 12).
It missed each copy that lacks the row's date, title or field. It cost 7 µs a row in the silo's process, about a fifth of its work, and half as much ledger again.
A digest of the text alone would also match other customers' rows with a stock sentence. No digest can cover the records of earlier releases, which the ledger has only by their exact bytes.

**Test:** `tests/ingest/test_retraction_reach.py::test_retraction_during_a_recovery_reaches_a_copy`
