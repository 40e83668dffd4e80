# A declared flag disabled a connector's deletions

**Found by:** a model-written test of this release

**How it showed:** With `--column is_deleted=voided`, or with `--column is_deleted=` for a debit, a deletion by Debezium was imported as a live row. Conversely, an inserted row with `change_type=Removed` deleted its record.

**Cause:** The operation of the envelope and the columns of the row were one list.

**Fix:** A declaration replaces only plainly named columns. An empty one ignores the column of a connector only if the row has no plainly named one, as 0.5.0 documented, and never `__op`. A plain `op` is of the envelope beside a log time or position, or as the first column `Op` of DMS.
A review found that this deleted the debits of a table with the columns `op,ts,deleted`, under any declaration and without a notice. An empty declaration now disables a sole `op` before a generic time, and a notice names each undeclared column that deletes.
A row whose own operation names a deletion, while its envelope does not, is rejected until a declaration decides. Ignoring that column lost, because a captured outbox table would lose its deletions silently.

**Cost:** Such an outbox table needs `--column is_deleted=COLUMN`.

**Test:** `tests/importers/test_envelopes.py`
