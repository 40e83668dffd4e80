# Keeping the structure of imported files

## Problem

Release 0.2.0 took each library's plain text. A table's labels ended up lines away from their values, a page footer cut
a card number in two, and blacked-out text was imported. Form fields, comments and link targets vanished with exit code 0.

## Tables

Every format gives rows of cells to one function, which writes `label: value`. Structure alone cannot say where the labels are:
`Name | Ana Ruiz` above `Maiden name | Okonedo` has the same shape as its transpose, and PDFs mark no header. So the
scanner's table of labels decides. Where both a sensitive header and a sensitive left cell could apply, the value gets both.

The first version dropped a label without a value, because it would label whatever follows. On two real manuals that lost two of
17,000 words, in cells that ended with a colon. Now only known label words are dropped, and a property test checks random tables.

## Concealed text in PDFs

| Option | Result |
|---|---|
| Compare the text's position and color with the rectangles of the content stream | Not built: lines, images, annotations, clipping and transparency each need a rule |
| Render the page, and test each character's box for contrast | Not built, except for the invisible text of a scan: a patterned cover has contrast |
| Render with and without the text, and keep characters that change pixels | Chosen: one rule for the 11 drawn methods in the tests |

A caption on a black box, such as `REDACTED`, changes the pixels of the text below it. That needed one geometric rule. A redaction
that is marked and not applied is drawn as an outline, so its annotation is read too.

PDFium does the rendering. Two manuals of 36 and 17 pages took 108 and 71 ms of CPU a page, of which the old reader, which
[IDs still need](import-identity.md), takes 15 and 17 ms (one run each, on a busy machine).

Most of that was Python: eight PDFium calls, two tuples and four numpy calls for each character. Glyphs are now columns, with five plain calls each, and the matrix and
font size are read once for a text object. The text of four real files is unchanged. CPU ms a page of the two manuals, in three alternating runs on a busy machine:

| Stage | Before | After |
|---|---|---|
| Glyphs, words and their visibility | 33, 44, 44 | 10, 15, 12 |
| Rendering twice, and comparing | 11, 16, 14 | 10, 13, 12 |
| The old reader, for IDs | 13, 12, 12 | 13, 14, 11 |
| Whole file | 65, 81, 81 | 41, 52, 43 |

Comparing only the pixels that differ, without copying the bitmaps, gained the second row's 2 ms. The old reader and PDFium's renderings are about 19 ms, and neither
can go. Caching by font would save little: the remaining calls return each character's own position.

## Legends among rows

A legend between rows was rejected, while the rows around it were imported unmarked. Only the file's last 64 KiB were read in advance.

| Option | Result |
|---|---|
| Mark the rows below it | Not built: a page's footer refers to the rows above |
| Search the bytes for legends first | Not built: a line inside a quoted cell looks like a row, and a list of stems would repeat the patterns |
| Parse the table twice (chosen) | Reading a CSV row of 1.7 KB takes 27 to 29 µs, not 16 to 17 (best of five, two runs each). Disclosure alone takes 140 or more. |

A pipe cannot be read twice, so its import stops at the legend.

An unused column keeps exit code 0, as 0.2.0 documented: it is named, and importing it could disclose customers. A column with values but no name was skipped silently, and is now named by position.

## Reading order in PDFs

Position alone passed every file that we drew ourselves, and failed on the first page that Chromium printed. Vertically centered
cells of different heights became separate rows, a passport number got the label "Name number", and two columns of prose were interleaved.
The order of drawing alone fails too: a flattened form draws all labels and then all values.

The reader now uses the order of drawing to find the lines of one cell and the start of a new column, and position for the rest.
A page is refused if texts overlap, or if columns interleave with no order of drawing to separate them.

## Other libraries

| Format | Before | Now | Why |
|---|---|---|---|
| HTML | inscriptis on libxml2 | selectolax, tinycss2 | libxml2 lost the text after `</html>` and below 300 open tags, and inscriptis interleaves the lines of cells |
| Word | docx2python | lxml | Hidden runs, styles and merged cells need the XML |
| mbox | `mailbox` | A split at envelope lines | `mailbox` splits at every line that starts with `From` |

## Limits

Each container had its own expansion limit, so nested limits multiplied. One file now has one budget, and nested archives and small
gzip files are measured before their first document. CPU time and peak memory until the refusal, one run each, with start-up:

| File | Seconds | MiB |
|---|---|---|
| Word, 250 MB of XML | 0.2 | 29 |
| HTML message, 96 MB | 0.3 | 92 |
| Zip of 9 KB, nested to 4 GB | 0.2 | 24 |
| Parquet of 135 KB, 50 million rows | 0.4 | 82 |
| Parquet of 430 bytes, whose dictionary expands to 50 GB | 0.5 | 93 |

## Re-saved files

Thirteen samples of the text formats and xlsx were rewritten in 373 ways. Three silent faults showed, all in e-mail: decomposed accents changed an
ID, carriage returns as line ends cut a quoted-printable body short, and trailing spaces left a part undecoded.
