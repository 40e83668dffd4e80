# Debezium's decimals, dates and tombstones were misread or rejected

**Found by:** a model-written test of 0.5.0

**How it showed:** An account in a `NUMERIC` column was stored in base64, and never found. A time in microseconds, and a tombstone at the start of a batch, were rejected. MongoDB's events got advice about `TRUNCATE`.

**Cause:** The event's schema was discarded.

**Fix:** `debezium.py` decodes decimals, dates and times by the schema. A decoded key still reaches the record that was stored or retracted under its encoded form.
Without a schema, an account or phone in padded base64 is rejected; one without padding cannot be told from text, so both it and its number are searched. A code of four characters can thereby match an account of up to seven digits. A leading null is skipped, except in a snapshot. MongoDB's events are refused by name.
A numeric IP address also gets its dotted form.

**Cost:** Reading an update event takes 63 to 69 µs instead of 43 to 51, and a CSV row with a field 45 to 48 instead of 36 to 46 (50,000 rows, three alternating runs on a busy machine). The events in the tests are model-written, and no connector was run.

**Test:** `tests/ingest/test_connectors.py`
