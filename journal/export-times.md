# A file's time as evidence that an export is old

## Problem

Content and versions cannot always order an export against a feed, or against the imports that a disk has lost. [Two](sources.md#telling-an-old-snapshot-from-a-current-one) [earlier](change-rules.md) decisions rejected the
file's modification time, because a copy resets it and a pipe has none. Both only make an export look later, so an *early* time is still proof.

## Decision

The client sends the latest time of the input's files and directories. It can only prevent a loss:

| The file was written | Effect |
|---|---|
| Before a feed's record arrived, and no time or log position orders the two | The snapshot keeps the record |
| Before the newest input of its source, and the silo is recovering | The snapshot is refused, unless it only adds records |
| Later, or unknown | Content and versions decide, as before |

A time before 2020 is an archive's placeholder, and counts as unknown. A pipe or a program counts as written 2 s before its import, since file systems round times down. Imports during a recovery do not advance a source's time. Otherwise a running feed would make every export old.

## What remains, and why

| Case | Why no fix is possible |
|---|---|
| A piped or copied old export with as many unknown rows as undone changes passes | The silo receives the same bytes, and no earlier time, from a current export. Refusing both refuses every export that has a deletion and a new row. |
| A current export that equals an earlier state is refused until `accept-loss` | A late time proves nothing: a copy of the old export has one too |
| A snapshot deletes a record of a feed without versions | The manual promises that the last import then wins, which is how a wrong import is undone |
| An extracted ZIP member has the local time of a zone behind the silo's, so it looks hours older | Its time equals that of an export which is that old. Both effects are named and lose nothing: a snapshot keeps a feed's record until the next export, and a recovery asks for `touch`. A ZIP file that is imported whole has its own time. |
| A record that a feed adds while a long export is being written is deleted, unless versions order them | A file has the time of its last write, and not of its query |
