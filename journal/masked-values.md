# Masked values

## Masking on the digit stream

`28f1b5c` listed the separators of a card, so `&nbsp;`, four spaces or "okay" exposed all of it. Masking now takes the groups
of digits, drops those in dates, amounts and telephone numbers, and tests every window of the rest.

| Step | Generated cards and SSNs that leaked |
|---|---|
| First run | 58 of 3,000 |
| Speaker numbers and timestamps left out; a second reading in which `22/21` or `548.54` is no date or amount | 0 of 5,000; with another seed, 4 of 10,000 |
| `18, 1996` is a date only after a month | 0 of 10,000 with a third seed |

Three of those four were unlabelled SSNs that came out as `20791-0908`. They passed until a ZIP+4 code [needed evidence](#neighboring-numbers).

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

In six of those documents, nearby numbers formed a valid card by chance. Exempting them could expose an interrupted
card. One also released a password, which the card's mask kept as text between its groups. In the seventh, an unlabelled tax ID
after `WIRE` had a routing number's checksum.

## Neighboring numbers

We believed that the password's case was fixed. It still leaked when the password's digits were the card's visible last four. The cause was that one mask
spanned the interruption, which also blanked every name, address and telephone in it from the index. An interrupted value is now one mask for each segment.

Two exemptions failed open, and now need evidence. A ZIP+4 code must follow a state or end an address. An unlabelled routing number must be a payment's origin
or destination, and not merely near `bank` or `wire`.

| Option for `4839-2017, 5501-2880` | Outcome |
|---|---|
| No card, because it looks like a list | Not built: it shows a real card whole |
| Report every number of that length as not searched | Not built: the notice cannot depend on a hit, so it would never end |
| Mask it, and let a charged lookup find each number (chosen) | Given the first six digits, a real card takes 100 + 1,000 guesses, not 100,000. Hiding the last four adds 10,000. An adjacent label or a speaker's turn keeps the card whole. |
| Also charge numbers of 10 to 12 digits, so that they can be found there | In `lookup_day`, with a sample of 2,000 questions, lookups doubled. Numbers not fully searched rose from 0% to 6.6% at 200 questions an investigator, and from 17% to 63% at 1,000. Rejected. |

So numbers of 10 to 12 digits are [still missed](../docs/matching.md#masked-values) when they are in a chance card. That became rarer by denying a window the digits of another
value: an SSN's last groups, a house number, a labelled PIN, a password or a license. An account of 7 or 8 digits that is read as a PIN is found by the same lookup. A longer one
lost its first group to a distant `PIN`, which no generated document had shown.

Each row below used new seeds, and its faults were fixed for the next. Documents were first filtered to those in which a mask or a planted value was unexpected, which is
ten times as fast as asking for every value.

| Step | Cards and SSNs leaked | Documents with a fault |
|---|---|---|
| Before | 5 of 100,000 | 7 of 58,000 |
| Segments, lookups and evidence, on those seeds and a few new ones | 1 of 150,000, which has the group `00` and so is no SSN | 4 of 60,000, one of them a leak: `RT` in `DD-3444-RT` was a routing label |
| No label at a code's end; no window over an SSN, license or PIN | Not run | 3 of 60,000 |
| No house number as a card's end or a PIN | 0 of 100,000 | 2 in a run that timed out before 100,000 |
| Nor as a card's start | 1 of 100,000: 14 unbroken digits counted as a complete value without a checksum | 0 of 60,000 |
| They need a checksum | 0 of 100,000 | 1 of 60,000: a PIN recurred inside an IBAN, which is now exempt |
| The final rules | Not run | 1 of 60,000: an IP address is missed in a table with PINs and passwords; not traced |

Accepting any whole chain as a card, however often it is interrupted, masked the statutes in 1 of 12,000 complaints. Its groups now need two digits each. The benchmark
also counted a card that shows fewer than its last four digits as a leak, twice; the table does not.

### Three exemptions were withdrawn

A review found that the rows above had bought their last few documents with leaks. `The PIN she used was 7316 Main Street branch confirmed` showed its PIN as a house number,
`her PIN, 7316 7316 7316` as the start of an account, and a card was shown whole if a letter touched its last group. All three were open unless a statement was recognized.
Now a number after a secret's label is exempt only with evidence, which is a preposition of location, and the card has no exemption. A secret that is said twice is masked whole;
`482 913 482 913` had always shown its `913`. The generated documents were not counted again, so expect a few more than 1 miss in 60,000.

The 11,000 guesses also understated the risk, since a receipt shows the last four digits. So a card's label anywhere in the clause now keeps the halves from being found.

### Five and six digits

`She gave the PIN for 483920` masked an account that no question could reach. Numbers of five or six digits are now optional lookups, so they are found, or the answer says that masked values
were not searched. Making every such secret with a distant label reachable failed a test of one-time codes, so the number must follow `for` or `on`. Any preposition counted at first, which let a lookup confirm `changed her PIN to 483920`. Five digits take the 100,000 guesses for which the budget is sized.

Two silent misses remain. Four digits would take a member five days of lookups, and are nearly always the PIN. For 10 to 12 digits in a chance card, these options were reasoned, not built:

| Option | Why not |
|---|---|
| Index the number for free lookups | With the first six digits known, a real card in two parts takes at most a million free guesses |
| Report an omission if a hidden number shares a few digits with the asked one | The notice reveals those digits without a charge |
| Report one if the silo has any such number | A large silo always has one, so most questions for an account or telephone would have the notice |

## Secrets are in no index

The `for` or `on` rule above still confirmed `swapped her old PIN for 483920`, and every PIN of 7 or 8 digits whose label was not adjacent.

| Option | Outcome |
|---|---|
| Add verbs of change to the preposition | Not built: each unlisted verb leaks |
| Report an omission if the silo masks the asked number | Not built: the notice confirms the guess |
| Report one if the silo masks any number of that length | Not built: a large silo always does, so it equals a notice by the question's shape |
| A secret has no term, and the client reports that for each unmatched number of a PIN's shape (chosen) | `reset the PIN for 483920` is not found. Five and six digits are free again. |

The notice is absent if another member matches, and a screening has no row for it. Five or six digits in a chance card are missed again.

The test no longer lists lookups. It generates two texts that differ only in the secret, and requires the same disclosed text and index terms:
28 phrasings, 6 labels, 4 to 8 digits, 4 formats and 2 cases. We expected only lookups to differ, but 520 of the pairs differed in the *quoted* text.

| Step | Pairs that differ, of 6,720 |
|---|---|
| Before | 2,847 |
| Every secret is certain; repetitions are compared by the scanner's values | 95, mostly short dictations, which are no values |
| Repetitions are compared by the chains' digits; `to 1987` is no year; the `one` of `one-time code` is no digit | 8: a PIN and its repetition formed a valid card, whose segments counted as labelled |
| An unlabelled value that overlaps a secret is a secret, in all its segments | 0 with each of two seeds; both were seen before this step |

The phrasings were written with sight of the rules. The first row drew no secret that starts with 0, 1 or 2. The overlap rule also covers `Her password is 483920174`,
which was indexed as a tax ID. Its cost is an unlabelled card whose half follows a PIN's label and precedes an interruption. Before the last step, 8,000 documents
of `test_completeness.py` with a new seed had no fault. Nine digits after a PIN's label are still a tax ID by shape, which a lookup confirms, and 10 to 12 are shown.
Masking those was withdrawn, because it silently hid `Phone used for 2FA: 4155550134`.

## Owners, replacements and long PINs

The [fourth review](auditor-review.md) found accounts that the rules above hid, and secrets that they quoted. Each new rule was written with counter-examples, which narrowed it.

| Rule | Counter-example | Limit |
|---|---|---|
| An owner's noun labels the next number: `member 48392017` | `OTP provided by customer 48392017`, `told member 48392017`, `PINs sent to member 4839 7712` | It needs 7 digits or a `#`, and the noun is neither an agent nor an indirect object. The nouns are listed, because any noun would include `to default 12345678`. |
| A password's label in a modifier of the subject: `the account whose password was reset is` | `The account whose password is 483920174 was closed` | The relative clause has its own verb first. With `PIN` and 8 digits, the counter-example had been quoted. |
| A secret's replacement: `from 4839 to 771204`, `new 7712` | `new balance 7712`, `now 500 is missing`, `and wired it to 77120455` | No other noun or verb intervenes, and it has 4 digits or more. |
| A label ends a word in camel case: `newPin=` | `McAlpin: 48392017`, `pinAttempts=100` | The label starts with a capital, and is the last part of a word before `=`, `:` or a quote. |
| A PIN of 9 to 12 digits | `We closed the account with the compromised PIN: 4839201745` | The label is `PIN`, and is its clause's subject or directly precedes the number. |
| A telephone's first group is no secret | `The PIN that she chose was 415 555 0134`, an existing test, which the first version failed | It follows `to`. |
| A card ends at a comma: `card ..., 999 ea` | A card of 19 digits | The digits stay together if only their whole has a checksum. Valid cards never had this fault. |

Disclosed text and index terms were compared before and after on 105,324 texts: 66,766 complaints, 1,432 robocalls, 7,126 strings of the benchmarks' data and 30,000 generated ones (seed 28).
One differs, the record with `999 ea`, so that record of the [unseen questions](question-parsing.md) is now seen. The complaints' publisher redacts most numbers, so they are weak evidence here.
The 667 complaints with a secret's label and a redaction were therefore also compared with random digits in its place, four times each. None differs.

`experiments/import_turns.py` compared the CPU time of batches with `232aa4a`, three times in each order on one core of a shared machine. The ratio was 0.97 to 1.03 on 15,000 complaints,
and 0.99 to 1.06 (median 1.02) on 30,000 generated documents. Against the preceding commit, it was 0.95 to 1.02 on the latter.

| Still wrong, as before | Outcome |
|---|---|
| `PIN for account 48392017: 7316`, `PIN 4839 -> 771204` | The last number is quoted. Groups that only punctuation divides are one number, with one label. |
| `OTP was redirected to 07700 900123` | The first group is masked, so the telephone is missed without notice. |
| `card 4539 9991 0343 6467, 999 ea` | The amount is masked, because it repeats hidden digits. |
