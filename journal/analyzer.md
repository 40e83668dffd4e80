# An analyzer that only reads values and words

## Problem

At `28f1b5c` one package of 6,200 lines parsed questions, recognized names, masked numbers and made terms. It could not
find last four digits, prefixes or ranges, it took `900 County Road 12` for `900 County Road 48`, and a masked
card had the same term as an account, so guesses were free. Questions, names and disclosure now have their own packages.
What is left is 1,680 lines of recognizers and 510 of batch code, against a goal of 1,500 in all.

## Decisions

The alternatives in this table were reasoned about, and not built.

| Question | Chosen | Alternatives |
|---|---|---|
| Prefixes, ranges, addresses, phrases | A coarse term (4 or 6 characters; /8, /16, /24; number and street; stems), then a check of the sentence | A term for each character is exact with no check, but adds 37 terms to a wallet. An address with four optional fields needs 16 terms. |
| Masked values | Their own key prefix, produced in one place, under the predicate that charges the lookup. Masks are blanked before analysis and before each text check. | A kind for each of card, tax ID and passport: a document often does not say which nine digits are. |
| Negation | A bit for each of a sentence's first 63 words | Marker terms would interrupt phrases. Negated copies of terms would have no word vector. |
| Synonyms | One term for the group | An auxiliary term was needed only while names were phrases of stems. |
| Where a spaced identifier ends | Equal short groups form a block, and ranges of blocks are indexed | With every range of groups, as before, `48392017` finds `4839 2017 4455`. |

## Whole identifiers

`python -m benchmarks.identifier_formats` has nine model-labelled sets of formats, written for the former analyzer. This one
was written without reading them. Each cell is found / false in percent, where false is a match with one symbol changed.

| Run | As a `Part` | Inside a question |
|---|---|---|
| First run, all sets. About 2% of its records were filing statements, which are now withheld, and later runs skip them. | 93.2 / 0 | 90.7 / 0.8 |
| After fixes from sets 0 to 4: sets 5 to 8, whose errors had not been read | 97.2 / 0 | 95.6 / 0.3 |
| Last run, all sets, a new seed (6,551 pairs) | 98.4 / 0.17 | 95.8 / 0.32 |

The target of 99.9 is missed. Of the last run's 107 missed parts, 75 were in a record with a mask: disclosure
fails closed on nine digits or a card's layout inside a longer value. All 11 false matches differ in a letter before a space, as
`G 36367456` and `X 36367456` do. Requiring such letters gave no false match, but lost `NMLS 3792409` against the bare number. A false
all-clear is the worse error, so they are optional. In 12,000 generated identifiers of common layouts, a changed digit never matched.

Wrong guesses:

- We expected the document side to be hard. The span in the question was harder: `Case 3 of 7: 8116706344` was one code, and a
  sort code and its account were two. Spaced punctuation now ends a value unless it repeats, and a space ends one only between complete values.
- A short list of top-level domains missed `.capital` and `.trade`. IANA's list then made `Green Dot cards` a URL.
- Blanking a mask by characters shifted byte offsets when the mask kept an em dash. A SciFact abstract found it; the property test had not.

## Speed

A Python dictionary from chunk to terms cost 51 µs for 100 words at 324,000 distinct chunks, as much as the whole former analyzer.
So compiled code splits, hashes and looks up chunks, and Python sees only new chunks and the spans that their flags select.
Scanning those spans took, in µs a document, from single runs on a machine whose speed varied by 1.5 times:

| Step | Generated notes | Complaints |
|---|---|---|
| Every scanner on every span | 42 | 240 |
| Scanners chosen by flags, a direct path for a lone number, and no frequent word as a group | 25 | 253 |
| Also a cache of short spans (three quarters of a complaint's spans recur), and no punctuation at a span's ends | 21 | 62 |

`python -m benchmarks.import_rate` in documents per CPU second, alternating, on one core at a load average of about 20 on 32:

| Documents | `28f1b5c` | `d51e21e` | Share in disclosure |
|---|---|---|---|
| 200,000 generated, 641 bytes | 15,078, 15,491, 21,251 | 5,939, 7,264, 8,954 | 41% |
| 29,184 CFPB complaints, 1,819 bytes | 2,515, 2,443, 3,503 | 1,128, 1,082, 1,638 | 76% |

The goal of 0.8 times the former rate is missed, at about 0.45. Disclosure used to share the analyzer's word cache and ran its rules only
on flagged spans. It now reads each document in Python. Without it, complaints would import 1.8 times as fast as before, and generated
notes at about 0.6 to 0.8 times. The next step is to keep disclosure's trigger words as flags in the chunk table.
Segments grew from 1,184 to 1,886 bytes a generated note, whose invented words all get a name term, and from 1,735 to 2,098 a complaint.

## Worst cases

Forty-seven repetitive inputs were timed at 200,000 characters. Extrapolated to 2M, analysis takes at most 12 s (single digits on separate
lines). A document over 64 KiB goes to a worker process. While 2M characters of four-digit groups were imported in 1.6 s,
the slowest concurrent search took 3 ms.
