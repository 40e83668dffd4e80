# Masked values

## Masking on the digit stream

`28f1b5c` listed the separators of a card, so `&nbsp;`, four spaces or "okay" exposed all of it. Masking now takes the groups
of digits, drops those in dates, amounts and telephone numbers, and tests every window of the rest.

| Step | Generated cards and SSNs that leaked |
|---|---|
| First run | 58 of 3,000 |
| Speaker numbers and timestamps left out; a second reading in which `22/21` or `548.54` is no date or amount | 0 of 5,000; with another seed, 4 of 10,000 |
| `18, 1996` is a date only after a month | 0 of 10,000 with a third seed |

Three of those four were unlabelled SSNs that came out as `20791-0908`. They still pass: masking them would mask every ZIP+4 code.

A checksum is weak evidence, since a tenth of all windows pass it. Across words, a window therefore also needs a network's prefix and
length. An SSN has no checksum. Accepting any 3, 2 and 4 digits gave 415 masks in 6,000 complaints, such as `602 A ... 15 USC 1681`.
Without a label, only fillers may now interrupt one, which leaves 3.

## The lookup budget

A miss was free, so lists of guesses recovered a masked SSN in seconds.

| Option | Why not, or why |
|---|---|
| Charge lookups as passages | 100,000 a day is too many guesses, and `silo usage` would change its meaning. |
| Append each lookup to the ledger | A crash forfeits nothing, but 120 appends tell the operator which query held a card. |
| A second quota with blocks of 5% (chosen) | It reuses the reservations that give P5. Its appends depend on plans, never on hits. |

These were reasoned, not measured. Under a limit of 20 the block is 0, which is the second option, so that a crash cannot forfeit a
small budget. A boot's block is fixed, so a policy that lowered 500 to 10 would have left a block of 25. A change of limits therefore
closes the quota with exact counts and opens a new one.

## A label's scope

With only the nearest label, `the SSN used to open the account was 536228174` was an account. Letting any sensitive label of the sentence
win would mask `SSN on file, account 483920174`. So a sensitive label wins within its clause, if the number has a length that fits it, and
unless the nearer label is attached to the number. A heading can be any distance above its value, so tables are rewritten as
`label: value`, and one rule serves prose, tables and forms.

## False all-clears

A masked account was found by no question, and the answer did not say so. A mask now records whether it is certain. An uncertain one is
also indexed under the identifiers that it may hide, which only a charged lookup reaches. `tests/disclosure/test_completeness.py` generates
documents of known values and asks for each by its true kind.

| Step | Faults |
|---|---|
| First run | 570 in 15,000 documents |
| After the first fixes | 69 |
| A larger sample | 46 in 40,000 |
| After further fixes, with seed 9 | 0 in 30,000 |
| Unused seeds: 77, and 18 to 21 | 22, in 7 of 58,000 documents |

In six of those documents, nearby numbers formed a valid card by chance. That stays, because exempting them could expose an interrupted
card. One also released a password, which the card's mask kept as text between its groups; that is fixed. In the seventh, an unlabelled tax ID
after `WIRE` had a routing number's checksum. [Two known cases](../docs/matching.md#masked-values) remain.
