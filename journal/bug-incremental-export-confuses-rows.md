# Incremental exports of rows without an ID lost a row or kept a redacted one (partly open)

**Found by:** an independent, model-written test of the rows' identity, in process.

**How it showed:** Of 860 generated sequences of exports, 60 left a redacted row's original searchable, and 45 lost a row. A later run
of 720 sequences, five exports each, classified the failures. Nearly all rows of that test share their label, time and customer.

| Failure | Before | After |
|---|---|---|
| A row is replaced, without a notice | 2 | 0 |
| A row is replaced, and named | 57 | 8 |
| A new row is skipped for a retracted one, and named | 63 | 33 |
| An original stays searchable, and no message names it | 35 | 0 |
| An original stays searchable, and is named | 0 | 46, of which 34 with exit code 1 |
| Exit code 1, although the redacted row was new | 0 | 5 |

The last row but one counts a sequence twice if it has both outcomes. It has grown because a wrong guess no longer withholds another row.

**Cause and fix:** The silo took every file under a known path for a full export, and matched a placeholder by its position in one batch.

| Case | Decided by |
|---|---|
| A file under the same name has another call about the same party | A file without an unchanged row is incremental. It replaces only edited narratives, and `retained_row` names a row that it may correct |
| A full export redacts several rows, has stale versions, or spans batches | The rows that the file lacks after its last batch (`row_redactions.py`) |
| A marked row with a new comment replaced its customer's other call | Its narrative is already stored, so a shared name does not count |
| A new call has a retracted call's account | The same file has each retracted row of the hash, so the new one is none of them |

**No fix is possible** where two histories give the same files. Monday's file has the rows A and B about one customer:

| Tuesday's file | One history | The other | Outcome |
|---|---|---|---|
| Only a marked `[Withheld]` | A is redacted | B is, or a new row | Both stay, and are named. Exit code 1, once |
| Only a marked, other narrative | A is rewritten and marked | A new call is marked | The likeliest row is withheld, and named |
| Only A with another amount, under the same name | A is corrected | A second payment | A is replaced, and named |
| Only another narrative, after A's retraction | A is rewritten | A new call | It is skipped, and named |

An ID column avoids all four.

**Rejected:** Withholding every candidate of a placeholder [erases the other calls](bug-marked-row-replaces-whole-group.md), and an overwritten file cannot restore them.
Keeping both amounts would leave the first searchable when the second [is marked](bug-corrected-amount-keeps-unrestricted-version.md).

**Cost:** A narrative that is rewritten in a file without any unchanged row is stored twice until the named ID is retracted. A row that a
full export deletes is withheld, and named, if a placeholder of that file has its hash.

**Test:** `tests/silo/test_incremental_exports.py`. Its last two tests, and `test_incremental_export_of_a_redacted_row_withholds_its_original` in
`tests/silo/test_row_versions.py`, are expected to fail.
