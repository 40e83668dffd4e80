# Accounts that a record divides differently

## Problem

`80553971569380` missed the unlabelled `805539 71569380`, and `7731 0045 9921` missed `7731 0045 9921 7316`, both without a notice.
[Earlier attempts](default-deny.md#why-a-typed-account-still-misses-a-run) showed that no free lookup can find the first, and kept the rule that every typed account of 10 or more digits is free.

## Decision

That rule was the cause, and a false "no match" is worse than a notice. So an account of 13 or more significant digits is now an optional lookup, as one of 7 to 9 is. From that length, one part of any division in two is a complete number.

- A charged lookup probes the number with its first or last 3 to 6 digits omitted, and a run has the term of its own short group. No result depends on the omitted digits. Before, only six could be omitted.
- An unlabelled number of nine digits, which is masked as a possible tax ID, can be a part of a run. So can one with leading zeros.
- A spaced number also has the free terms of itself without its first or last group, if 10 to 12 digits remain, and [charged ones](bugs/free-lookups-read-a-mistyped-card.md) if more do. They give a possible match, and show nothing. A number with a card's label, checksum or network prefix has none.

| Random accounts in four sentences without a label | Before | After |
|---|---|---|
| 1,996 of 13 to 18 digits, divided in two anywhere | 31% found | 100% |
| 1,004 of 10 to 12 digits, divided likewise | 41% | 41% |
| 1,000 of three groups of four, beside a group of 3 to 6 digits | 0% | 82%, before numbers near a card's length were excluded |

## Costs

| Measurement | Before | After |
|---|---|---|
| `benchmarks.disclosure.lookup_day`, whose accounts have 8 to 14 digits: numbers with a notice at 200, 1,000 and 3,840 questions an investigator | 0%, 3%, 21% | 0%, 21%, 46% |
| Terms that an account of 12 digits probes; of 14 | 1; 1 | 1; 11 |
| `benchmarks.silo_load`, 20,000 documents, one core of a busy machine: CPU µs a query, six alternating runs | 45 to 60 | 38 to 62 |
| Its index | 125,062,742 bytes | 125,062,678 |
| Analysis of a complaint, µs, three alternating runs | 256 to 353 | 257 to 302 |
| Analysis of a note with two such numbers and a [masked name](masked-names.md), µs | 392 to 556 | 544 to 602 |

The main job's accounts have 12 digits, so it charges nothing more. A screening reports a long account as `not_searched` unless it spends lookups, as it does one of nine digits.

Whoever knows 8 digits of a spaced number of 16 now needs 2 × 10^4 free guesses for the rest, instead of 10^8. That is about what a 12-digit account with a known prefix always took.

## Two costs that were taken back

The decision above gave a default screening a `not_searched` row for each account of 13 or more digits (401 of 401), and its free terms let a spaced number be read a group at a time. Both were worse than the miss.

No design finds `805539 71569380` for free ([the proof](default-deny.md#accounts-beside-a-short-group)), so the question was only who gets the notice. Such an account is now a *regrouping lookup*:

| The query | Charged | Finds other groups | Notice |
|---|---|---|---|
| Searches masked values, as a question does | Yes | Yes | No |
| The same, past half of the budget | No | No | Yes |
| Omits masked values, as a screening does | No | No, as in 0.5.0 | No. A screening's preview counts these accounts once. |

The terms of a spaced number without its first or last group now always need the charge, so 8 known digits of 16 leave 10^8 free guesses again. An account of 10 to 12 digits is a regrouping lookup if it is written with spaces.
Written without them it stays free, and misses `7731 0045 9921 7316` as it did in 0.5.0. `benchmarks.identifier_formats --seed 5` finds the same 6,986 of 7,100 parts before and after.

The other design kept one free term, of the number without its last group, and charged for the whole. It also protects a PIN in the last group. It lost because the third group still takes 10^4 free guesses,
every unlabelled account of 16 digits becomes a possible match in a screening, and so do the 10^4 accounts that share its first 12 digits.

## What failed

| Option | Why |
|---|---|
| Charging accounts of 10 to 12 digits too, for `8055 71569380` | Every account lookup of the main job would be charged, and nearly every answer of a busy member would have the notice |
| A free term of the long part and two digits of the short one | It has 10 digits, but reveals a third of a one-time code |
| Terms for all leading groups, for two adjacent accounts | Whoever knows one account reads the other group by group |
| Charging the whole of `7731 0045 9921 7316`, so that its last group cannot be guessed for free | The free term without the first group is the same oracle. Without that term, an account after a further group is missed, and the term without the last group is an oracle for a leading PIN. |
