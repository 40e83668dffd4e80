# An export restored a record that was retracted under its key in base64

**Found by:** a model-written test of this release

**How it showed:** Release 0.5.0 stored the NUMERIC key 100002 of a Debezium event as `AYai`. The export that the upgrade asks for served the edited row despite its retraction, and gave all other rows new references.

**Cause:** Only an event with a schema had its former ID.

**Fix:** The silo derives the base64 forms of any numeric key, of up to three columns. A retracted form with padding blocks the row. One without may be a text key (`C001` is 740661), so the row is a possible copy, and waits for a confirmation. A stored record of the same source keeps its ID if the form has padding or the text is equal.
Blocking and adopting every form lost, because a text key would then silently hide or replace another record.
A review found that a recovery withheld the unchanged row 740661, and that a snapshot deleted another table's edited row 7 after a retraction of `Bw==`. A number that the silo already has now passes with its stored content, and its edit is a possible copy.

**Cost:** 20,000 new numeric keys take 1.2 s instead of 1.0 s of CPU time in the main process (medians of 3, on 4 loaded cores), and 100 take 0.04 s, as before. The retraction of a key such as `C001` withholds a new or changed row 740661 until it is confirmed. An edited row whose form has no padding gets a new reference. Keys with a date column are not derived. The keys 1.5 and 15 have one form, and both continue its record.

**Test:** `tests/ingest/test_encoded_keys.py`
