# IDs for records that have none

## Problem

Import replaces by ID, and retraction is permanent by ID. The CFPB and robocall tables, SAR batches
(`SeqNum` is local to a file), captions and text files have no usable ID. A derived ID that collides
loses a document silently. One that changes lets the next export undo a retraction.

## Rules

`tests/silo/test_identity_model.py` and `test_row_histories.py` check these after each step of seeded histories: exports in five containers and any order, edited and dropped comments,
markings, retractions, lost disks and upgrades.

1. No import makes a retracted record searchable, also with another comment.
2. A record leaves the search only by its retraction, its marking, its own correction or an explicit ID. If the silo must guess, it names the row.
   If a file changes one row of a hash, in place or between two others, and no other, that is a correction whatever its text.
3. A marked row leaves no unmarked row with its narrative, nor the likeliest version in each other file.
4. A row's ID names one record for good, and an unchanged record is stored once.
5. A repeated import changes nothing, and a dry run gives the counts and the error of the import.
6. After a lost disk, the imports that `status` names restore the same texts under the same IDs.

A reader knows only its command, so the silo decides (`member/index/row_ids.py`), by the table in docs/retrieval.md.
No text shows for certain whether a row is an edit or another record, so two questions are kept apart (`row_versions.py`):

| Question | Answer | A wrong answer |
|---|---|---|
| Does the row supersede that one? | Only if no identifier, name or narrative is lost | Keeps both |
| May it be a version of that one? | Unless more than a template tells them apart | Withholds a row of another file when a similar one is marked, and names it |

| Design | Result |
|---|---|
| One predicate for both questions, and one replaced row for each marked one | Regressed in three rounds of tests. 51 of 282 histories left a marked or retracted row searchable. |
| Numbers derived from a row's text, where its own is taken | A marked row could not list its versions. Stored IDs of that form are still found by the row's text. |
| Restricting a doubtful row's own text | The ledger would name the marking file for a text that it lacks, so no recovery could end. The row becomes a copy of the marked one instead. |
| Withholding every row that may be a version | One marked call about an account replaced all calls about it, although one file's rows are distinct. |
| Withholding in each batch | It withheld and named rows that a later batch of the same file had. The import does it after its last batch. |
| Failing the import in doubt | Every later export would fail again, for as long as it has the row. |

## Options

| Derived from | Result |
|---|---|
| Row number | Not built: a second file overwrites the first |
| File name and row number | Not built: inserting a row or renaming the export moves a retraction to another record |
| Absolute path, for text files | Not built: moving the directory undoes retractions. The stem alone collides (`a/notes.txt`, `b/notes.txt`). |
| Content hash | Stable, but keeps 857 of 1,432 robocall rows and 5,283 of 6,000 CFPB rows, since texts repeat |
| Content hash and occurrence number within the table | Chosen: 1,432 and 6,000 documents |

The hash covers only imported fields, so a changed status column does not change the ID. Occurrences
are counted per table. Counting across files would give a retracted row the new ID `-2` as soon as a
directory held two nightly exports.

The counter is a temporary SQLite table with a 64 MiB cache. Hashing and counting lower CSV reading
from 80,000-88,000 to 27,000-35,000 rows per CPU second (200,000 rows of 100 words, three runs).

## What went wrong

The first hash covered the exact text. Re-saving a sample with no-break spaces, trailing spaces or
decomposed accents gave a new ID for text files, tables and SARs, which would have undone a
retraction. The hash now covers NFC text with collapsed white space; the stored text is unchanged.

## When a reader improves

Release 0.3.0 reads PDF, Word, HTML and e-mail into [other text](import-structure.md). Hashing that text would have given
every such file a new ID, and undone its retraction.

| Option | Result |
|---|---|
| Match the new text with the stored text in the silo | Not built: a retracted document has no stored text, only its ID |
| Hash the file's bytes | Not built: the old IDs still need the old text, and saving a file again changes its bytes |
| Always hash the old, flat text | Two filled copies of one `referral.pdf` have the same flat text, so the second replaces the first |
| Always hash the new text, and send the old ID as an alias | Not built: every ID would depend on the silo's state, and change after a lost disk |
| Hash the flat text, unless the new text has words that it lacks. Then hash the new text, with the old ID as an alias. | Chosen |

So `flat_text.py` keeps the three old libraries, for IDs alone, and a test pins IDs that 0.2.0 computed. A silo stores a
document under its alias if that is retracted or outdated, and records the document's own ID there, so that only one of several
filled forms takes it. A message that 0.2.0 cut at an unescaped `From` line has one alias for each piece. It takes the first,
and the others stay resolvable as restricted documents. No message takes the ID of several that 0.3.0 merged, because that ID changes as the
mailbox grows. A restricted placeholder without content has it, and links it to those messages.

The ledger knows an import by the fingerprints of its documents. Each file therefore also carries the fingerprint of its flat
document. Otherwise a silo that lost its disk would wait forever for text that no reader produces any more.

A later correction of a reader also changes the new text's hash. So the readers keep each earlier reading (`Reading`), whose ID is an alias.

## Remaining costs

Matching rows by content costs CPU time. For 30,000 rows of 60 words with two text columns, in one process on a busy AMD EPYC (one run each, which varies by up to 1.5 times):

| Step | Each row has its own hash | About 21 rows share each label and time |
|---|---|---|
| First import | 6.8 s | 8.1 s |
| The same rows in another order | 0.4 s | 5.7 s |
| An export that edits and marks 3,000 | 1.6 s | 12.9 s |
| Retracting 10,000 | 0.7 s | 3.9 s |
| An export with the retracted rows | 5.3 s | 19.6 s |

A recovery tries each row of a reordered export under each missing ID of its hash. With 30,000 rows of one hash, the first import ends with `recovery_incomplete`, and must be repeated.

A record whose first text column is edited is a new document, and the old one stays until it is retracted. A derived ID does
not say where its row is. Only a real ID column fixes both.

An inferred column such as `case_id` may not be a key. Its repeats with other text are rejected instead of replacing each other.
