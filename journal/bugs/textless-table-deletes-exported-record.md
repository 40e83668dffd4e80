# Another table's Debezium event deleted a record that only an export had supplied

**Found by:** a model-written review of the changes for 0.6.0

**How it showed:** A deletion in `attachments` removed the note with the same number.

**Cause:** An export names no table, so its records belonged to every table.

**Fix:** A source remembers the tables whose events have had a text. Once it has one, an event of any other table is rejected if it would change an exported record.
Binding the source to its first table lost: it rejects every event of a table's second partition. Before the first such event, or between two tables with texts, the same bytes are right in one database and wrong in another.

**Cost:** If a second partition's first event is a deletion without its text, it is rejected, with exit code 1. That stays: `{"id": 7, "text": null}` from `notes_2025` is a partition's deletion, and from `call_notes` another record's, and a wrong deletion would be silent. `--column id=COLUMN` declares that keys hold across tables.

**Test:** `tests/ingest/test_named_records.py::test_table_without_texts_deletes_no_record_of_an_export`
