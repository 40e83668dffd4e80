# Secret words, and the parties beside them

A test of 0.5.0 found two opposite faults around the same labels. `Added password Sunflower` was quoted, and `Password changed - Kiara Belmonte added` lost its party.
Both came from rules that read only the connection to a label, and never the value.

## The decision

A label's sentence now offers positions, and the word in one decides (`disclosure/word_secrets.py`). It is a secret if it is capitalized inside its sentence, is mostly a name, or is a rare
concrete noun. It is none if it is prose or part of a party's name. A masked word is then masked wherever it recurs or is spelled.

| Option | Result |
|---|---|
| More connections in the existing expressions | They take any next word, so each new one masks prose too |
| One capitalized word, in a list of positions | It passed the first cases, but 13 of a second 29 secrets were quoted in whole or part: several words, quotes, `will be`, `of`, and words before the label. The positions are now those of the label's clause. Two of the 29, a word that is read back as two, are still quoted. |
| Any capitalized word after `of` | It masked `Bank of America` 17 times in two complaints |
| Masking a repetition inside a full name | It loses the holder, and `Anna ****` shows what the secret is |
| The word after a label in a question too | `the codeword O'Brien` had nothing to search |
| Keeping `-` before a number, as a sign | The line would stop being an item of a withheld list |

## Measurements

These 83 cases, which end `benchmarks/comparison/words_and_parties.jsonl`, are model-written and model-labelled. They were written before the code, but by its author and after its design, so they are no blind test.
The one that failed is in `tests/disclosure/test_known_issues.py`.

| Input | 0.5.0 | Now, on the first run |
|---|---|---|
| 38 secrets: masked | 5 | 38 |
| 34 parties and identifiers: found | 14 | 33 |
| 11 boxes, amounts and replies: kept | 0 | 11 |

`benchmarks.comparison` with 0.5.0, on its own inputs, 6,000 complaints and the robocalls, shows no newly quoted secret and no lost holder. `identifier_formats --seed 5` finds 97.35%, from 97.28%.
It has 12 false matches, from 11: a question under 314(b) is now searched, and has a changed letter.

Disclosure of a complaint takes 229 to 274 µs, from 228 to 266. A four-line call with a repeated password takes 613 to 637 µs, from 286 to 403. Each is three runs on a loaded machine.

## A value that looks like a name or a reply

The first fix quoted `medication for Von Willebrand`, `Password: Nope` and `password both 77 Mary Jane 1984`, which 0.5.0 masked. It had decided by the value alone.
Such a value is now masked unless its sentence shows otherwise:

- A name after a treatment is a party if a person's modifier follows it (`, her nephew`), or if the sentence is about a payment, an order or a delivery and the treatment has no patient yet. Those verbs are a list. A name after an adjective or `of` completes the condition.
- A reply word is a secret if it is assigned to the label, unless the label is a verb's object: `Shared password: No`.
- Words between short numbers are one password if no verb or preposition separates them from the label.

| 32 model-labelled cases | 0.5.0 | First fix | Now |
|---|---|---|---|
| 19 secrets and conditions: masked | 16 | 10 | 19 |
| 13 parties and replies: quoted | 6 | 13 | 13 |

The author of the change wrote them before reading the code. One party failed on the first run, and got a rule (`takes medication for Ann Lee to the post office`).
Two forms stayed wrong: a condition was quoted in a sentence about a payment, and a patient was lost in one without. [Searchable masks](masked-names.md) replaced the rules for names.
The frequency of the name was not used, because `Mallory Weiss` is a more common name than many parties have.

## Replies, units and back references

36 model-labelled cases were written first. Those that are now right are in `benchmarks/comparison/replies_and_units.jsonl`.

| Change | Cases | Before | First run after |
|---|---|---|---|
| A short turn after a withheld sentence that names a secret is withheld too | 5 secrets | 1 masked | 5 |
| The next clause can hold the answer: `; she replied Pelican` | 8 secrets | 0 | 8 |
| Both | 8 parties beside them | 8 found | 8 |
| A unit's number is not joined to a house number | 6 addresses; 2 secrets | 0; 2 | 6; 2 |
| `It was NAME who` is no reference to a withheld sentence | 2 holders; 5 statements that depend on it | 0 found; 5 withheld | 2; 3 |

The last change was rejected. `It was Omar Diaz who made the deposits` is ordinary after most statements, and names the subject after `We filed a SAR on one of the two signers`.

## What stays open

Each has a test in `tests/disclosure/test_known_issues.py`. [Later attempts](remaining-leaks.md) narrowed the first and the third.

| Issue | Why |
|---|---|
| A secret without a label, in words or with a date's shape | Nothing in the text tells it from the words and dates that excerpts exist to show ([earlier attempts](default-deny.md#labels-in-place-of-a-guard)) |
| An indirect statement passes, and an ordinary sentence after a restricted one is withheld | One threshold trades these against each other ([earlier attempt](default-deny.md#withholding-too-much)) |
| A guess is confirmed below a privilege footer | Rules that told advice from an attachment [each reopened the opposite bug](unquoted-text.md) |
| A regrouped account of up to 12 digits is missed, and a PIN in an account's groups can be guessed | A free lookup that finds the first [is an oracle like the second](regrouped-accounts.md#what-failed) |
| Rarer identifier formats | Many misses are short numbers. Of the others, [one cause is fixed](bugs/masked-code-loses-its-letters.md), and a second fix failed. |
