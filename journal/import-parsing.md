# Lenient parsing without guessing

## Speed

One process parses for all indexing workers, so it bounds import speed. Rows per CPU second, range
of three runs over 200,000 rows of 100 words, on one core of a busy 32-core machine:

| Reader | Rows/s |
|---|---|
| msgspec straight into `Document`: the ceiling | 551,000-816,000 |
| JSON Lines, validating each field in Python: the first version | 121,000-128,000 |
| JSON Lines with a typed fast path: chosen | 341,000-354,000 |
| JSON Lines with an extra key, which takes the general path | 101,000-124,000 |
| CSV with an ID column | 80,000-88,000 |
| xlsx through openpyxl, 20,000 rows | 4,700-8,000 |

The first version was timed in an earlier pass, not alternately. The unchanged CSV reader measured
62,000 in that pass, so the fast path's own gain is between 2.0x and 2.8x. Peak resident memory was
under 50 MB throughout.

The ceiling is not usable: it ignores unknown keys, so `"Type": "sar"` would import as a case note
under the wrong disclosure rule. The fast path forbids unknown keys and leaves every other row to the
general path. A test compares the two paths on 1,372 combinations of field values.

## Ambiguity

`03/04/2026` is rejected until `--date-order` is given. Inferring the order from earlier rows would
make a row's meaning depend on its position. Two plausible text columns are an error too: choosing
one loses text, and joining them may disclose a column that the member did not mean to share.

## Re-saved files

Ten samples covering every format were rewritten in 381 ways: delimiters, line ends, titles, date
spellings, scripts and damage. The one silent fault was the unstable derived ID described in
[import-identity.md](import-identity.md). After that fix, 283 variants gave the expected result. The
rest changed the content, white space included, or were rejected with their cause.

One rejection of an ordinary file was kept. A workbook's cover sheet is reported as having no text
column while its other sheets import. Skipping it silently would also skip a data sheet with
unrecognized column names.

A second run, on 11 new samples and 415 variants, found no misread value. It changed one message: a
JSON array saved as `.jsonl` now names `--format json`. An ID that a data frame saved as `1000.0`
stays as typed, because IDs are opaque.
