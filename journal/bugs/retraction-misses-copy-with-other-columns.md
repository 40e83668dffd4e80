# A retraction missed a stored copy that had other columns

**Found by:** a model-written test of this release

**How it showed:** `00048211` with a phone column was retracted, and `48211` without one was still quoted. The same row was blocked if it arrived later.

**Cause:** The copy key of a record with a key covered its field values.

**Fix:** Every copy key covers only the words. A record with a key also has its number's digest, in the unused half of its alias key.
The words alone lost: each retraction of a key would read every row with its stock sentence. So did the digest as an alias, which would put every key into the sorted index of aliases.
A record is also looked up with its field values as text, and without last paragraphs that may be such values.

A message whose Message-ID recurred has no room for the key of its words, so a message with another ID finds it only by its exact text. Its alias could hold that key, but would then not restrict the copies of a privileged file.

**Cost:** Retracting a row without a key also reads the rows with a key that share its words. CPU seconds with 12,000 records, on 3 shared cores (load average about 67 on 32), three alternating runs:

| Step | Before | After |
|---|---|---|
| Finding the copies of 2,000 keys | 0.14, 0.14, 0.13 | 0.17, 0.15, 0.17 |
| Of 20 keys singly, whose sentence 4,000 rows have | 0.009, 0.006, 0.006 | 0.012, 0.008, 0.011 |
| Deleting 2,000 keys | 0.20, 0.17, 0.21 | 0.21, 0.19, 0.20 |
| Scanning 20M random alias keys, now in both halves | 0.03, 0.04, 0.06 | 0.08, 0.11, 0.10 |

**Test:** `tests/ingest/test_copy_forms.py`, and `copy_forms.py` in the model test
