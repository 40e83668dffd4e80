# Readers yield changes, and search columns

## Problem

A reader of 0.4.0 yielded a document or a rejection. So a row that was flagged as deleted was quoted, an older version replaced a newer one, a rejected row's marking was
lost, and Debezium's placeholder replaced a text. A file that ended inside its last row lifted that row's restriction, and a lakehouse directory served deleted rows. Account
columns beside a text column were dropped: 8 of an investigator's 21 misses in 51 model-written questions. Each had a reproduction.

## Decision

One function, `rows.convert_row`, turns a table's row, a JSON object or an SDK mapping into a `Document`, a `Deletion` or nothing. If it rejects the row, the error carries a
`Restriction`. Containers mark that as they mark documents, and an unmarked one is dropped at the end. [The stored formats](stored-formats.md) have the types.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which of several version columns | A log position, then a counter, then a time. The kind is the version's first byte. | The time first, which exports and feeds share. A key-only deletion has no time, and an update need not change it. A member that mixes both declares one column. |
| An unreadable version | A notice if the column is only plainly named, and a rejection if it is declared | Always rejecting. `Updated` may be a flag, and such files import today. |
| Versions under a case ID | Still `duplicate_id` | Taking them for versions, which silently keeps one note of each case |
| A last line without a line break | Rejected if it lacks cells, or ends in an empty or partial marking | Rejecting all such lines, since many programs write none. Counting only cells: a cut directly after the last delimiter would still lift the marking. |
| The marking of a cut row | Only cells that are present | Reading absent cells as empty. Under `Shareable` that restricts, and the whole row, with the same version, could not lift it. |
| Delta Lake, Hudi, Iceberg | Refused, with the remedy, also for a file or partition inside one | Reading the logs. Deletion vectors, merge-on-read files and column mapping need three engines, and a partial reader would quote deleted rows. |
| Identifier columns | `Field`s beside the text | Appending them to the text, whose hash old retractions hold |
| Bad values in a default field (rounded, hidden) | Left out, with a notice | Rejecting the row, whose text 0.4.0 imported |
| An unknown role or disposition | None, with a notice | Rejecting the row. Real disposition columns hold `Open`. |
| The source of `cluster up` | The default one | A named one, which would own the keys and reject a later `silo import` |
| `cluster up` and SARs | Excluded unless `--sar` is given. An existing cluster keeps its setting. | `match_only`, which must apply to all types and so removes every excerpt |

Identity by path would have lost one protection: a copy of a file under `Privileged/` restricted the other copy, because both had one content ID. A command now yields a
`Restriction` for each earlier copy.

## Files

| Issue | Fix |
|---|---|
| HTML text below a positioned box | The page is rejected if an opaque positioned box has no text of its own and room for a word (24 by 8 pixels). Rejecting every positioned opaque box would refuse each page with a fixed menu or a styled bullet. A fixed bar with only a logo was refused at first; text scrolls out from below it. |
| A grouped report without arrows | A row whose first cell and marking cells are empty takes its group's marking, with a notice. If the marking is the first column, an empty cell is the usual "no", and stays so. |
| `25/03/24` | Needs `--date-order` if it is also a past date with its year first. `ymd` is new. A day-first file already needed the option for its days up to 12. |
| `Restricted Chemicals` | A "yes" rejects its row, and restricts the stored one, until `--column is_restricted=` decides |
| A fax's footer | It no longer restricts a Word or PDF file, whose text is then unquoted. The reader's wording is a subset of the disclosure rules', and a test checks both together. |

**A limit:** in `Case 14 / Close account / Suspicious Activity Report / Monitor`, the third line is an item. In `Case 14 / Ann Lee / Suspicious Activity Report / Draft`, it is a heading.
Plain text shows no difference but the meaning of the other lines. Taking a heading for an item quotes a SAR, so the note stays a SAR, and a notice names the file.

## Checks

Releases 0.4.0 and 0.5.0 read the 1,717 files under 300 KB that the readers' tests write. Earlier IDs, texts, dates and markings differed only in the tests of the changes
above. The readings of three unreleased builds are deleted, and the labels that 0.4.0 knew are frozen, since they decide a file's text.

Of 114 generated variants of a CSV file and a feed, one lost a value: an amount such as `1.9805E+03` was left out as a rounded identifier. Accounts written as `5501288170.0` or
with thousands separators were kept as typed. Both are fixed.

Reading costs, in CPU microseconds a row of 730 characters, on one core of a busy machine (three alternating runs of 50,000 rows):

| Input | 0.4.0 | 0.5.0 |
|---|---|---|
| CSV with a key, an account, a marking and a version | 109 to 119 | 107 to 110 |
| CSV with `note_id` | 86 to 88 | 72 to 83 |
| CSV without a key | 69 to 81 | 48 to 51 |
| JSON Lines with `id` and `text` | 3 to 4 | 3 to 5 |
| JSON Lines with an account and a version, which 0.4.0 ignored | 16 to 18 | 30 to 32 |

The first row cost 151 until a row with a digit in its ID was ruled out as a header before its cells were normalized, and ISO times took a direct path.

A table is read by one process, so reading bounds an unchanged CSV snapshot. With 100,000 rows of the first kind, in one silo on 32 cores under a load average of 39, the first
import took 25.6 s and its repetition 14.4 s, of which the command's own CPU time was 11.9 s (one run). That misses the goal of a fifth. The profile is flat, so only reading in parallel would meet it.

A later pass gave the search for legends and headers an early exit for plain records, and cached the values of flags. On 30,000 rows of the first kind, under a load average near 100,
that took a row from 118 to 133 µs down to 95 to 108 (six alternating runs each). Before it, with 200,000 rows in a running silo, an unchanged snapshot took 0.37 of the first import's
time as CSV and 0.11 as JSON Lines (one run each), so CSV still misses the goal. Parallel reading was not built: a row depends on earlier ones through groups, further headers and repeated keys.
