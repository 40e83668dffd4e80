# Exit code 0 means the whole file

## Problem

At `28f1b5c`, ordinary exports lost records or text with exit code 0, and ten of ten saved forms of a retraction list left the
document cited. Each cause was a silent guess: about the header, the text column, the key, or what a line of a list means.

## Decisions

| Guess | Options | Choice |
|---|---|---|
| Any row with a cell such as `Note` is the header | Require row 1: refuses exports with a title. Require two known names: refuses `narrative,product`. | One known name counts only in the first row of the table's full width. |
| The best-named text column is the text | Refuse several: breaks `id,text,summary`, which imported before. | Import all. The derived ID still covers only the first, or a repeated export would undo every retraction of a derived ID. |
| `case_id` is a key in another sheet, file or JSON record | Reject every repeated inferred ID in a command: nightly exports that update a `note_id` would fail. | Case IDs are unique in a command, and other inferred IDs in a file. An identical repeat passes. |
| A cell `418` that displays `FR-0418` has the ID `418` | Render the format: a repeated export would get new IDs, and undo retractions. | Reject the row. |
| A row under an empty `SAR Number` is a SAR, or is not | The first hides all notes of a mixed export, and the second quotes a pending SAR. | Reject the row unless `--type` decides. |
| A line of a retraction list is an ID | Take the first column: `1,CASE-2` would permanently retract document `1`. Refuse all tables without a header: refuses a pasted reason column. | Ask the silo which reading holds stored IDs, and refuse if several do. |

Columns such as `account` or `ssn` are imported only with `--column`. Inferring them would have begun to share data that the
manual had promised not to import.

## What went wrong

`Case Notes,,` still passed as a header after the first fix, because splitting it at tabs gives one cell, whose commas normalization removes.
Only the first delimiter may now give a header of one column.

## Remaining costs

A case ID that recurs in a later command cannot be told from an update, and replaces the record. Correcting the sign of `GMT-0500` changes the
derived ID of a row with such a date and no ID column.
