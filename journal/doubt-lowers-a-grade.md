# Doubt lowers a grade, and removes no holder

## Problem

Several rules took weak evidence for certain, in both directions. Any capitalized word before a company was a part of its name, so `Payee Dravenport Freight` was no
match for `Dravenport Freight Solutions LLC`. `Check washing: N/A`, `Kasimira` for `Casimir`, `visit 12` for the account `12`, and another city in pasted JSON were full matches.

Figures are recall / precision of full matches in percent, from `benchmarks.quality --in-process`, against 0.4.0. No set suggested a rule, except where stated.

## Names and numbers

| Rule | Result |
|---|---|
| A leading word removes a company only if it replaces the name's first word. It lowers the grade only if it is a probable name. | Public spellings of companies: matches 48.8 / 84.2 to 50.0 / 84.5, and listed 59.1 / 74.0 to 60.4 / 72.8. The asked spelling: 97.6 to 98.2. |
| A given name that differs by a final `a` is a possible match | Public spellings of people did not change |
| A word inside a person's name requires one word without a typing error | The same |
| An account of up to four digits needs its label in the record | No set has such a question |
| A JSON object's fields are rewritten as `City: ...`, and read by the existing pattern | The same |

The last four close their bugs at no measured cost, and with no measured gain.

- A list of role words was rejected, since any word can lead. Ignoring every leading word makes `Dravenport Freight Solutions` a full match for `Freight Solutions`.
  `Remitter` and `Drawee` are in no word list, so their endings tell them from names.
- At first a probable name counted only before a company of English words, which made `Zorvex Quillfeather Holdings LLC` a full `Quillfeather Holdings LLC`. The table's figures are of that version.
  Now an unknown word is a doubt, and the label table's roles and the abbreviations (`Accountholder`, `Pymt`) count as known.
- Leading zeros made `00000012` a long number, which fully matched `visit 12`. A bare `city` hid the holder of a `previous_address`, and so belongs to a prefixed street only if the object has no other.
  Default-deny masking blanks a key such as `address1`, which had cut its street from the city.
- Treating every listed word outside the census as jargon made `Paolo L. Marchetti` an `L. Marchetti`.
- The label of a short number was first read from the index's terms, which omit stop words, so `the account had 12 deposits` matched. It is now read from the text.

## Forms

Five routines for boxes, dashes, colons and denied questions became one rule: a label is negated unless its value affirms it. The code is no shorter, because it
must still find the label.

"Only `Yes` or a marked box affirms" was rejected unmeasured: `Romance scam: member wired ...` is how notes begin. So two words affirm too.
An empty box after a pattern stays a possible match. White space is normalized before analysis, so nothing shows whose box it is.

## Conditions without a number

`six-figure wires to X` listed every holder of X without a notice, because rules recognized conditions by their numbers and pronouns. Now no rule recognizes one.
An answer's text always names the words that only ordered its records. `not_searched` has them too, unless they label a subject (`IMEI`), are the one verb or payment
that leads to it (`wires to`), or state the asker's case in another sentence.

Of the 1,086 questions with a subject in `benchmarks/quality/data`, 423 have words that only rank. A notice for all of them would have told the asker of `IMEI 3569...` that `imei`
was not searched. With the three exemptions, about 230 have one. These questions guided the exemptions, so the count is not held out.

## A missing word

A record with five of a pattern's six words was a full match. The plan was to cap the grade at any missing word, for patterns without cues. That was a wrong guess:
in `variants`, true records say `posing as` for `fake`, and the rule demoted most of them.

| Cap, without cues | `complaints` | `variants` | `robocalls` | `composites` |
|---|---|---|---|---|
| None | 92 / 97 | 99 / 93 | 75 / 88 | 96 / 100 |
| Any missing word, up to 16 words | 74 / 97 | | | 50 / 100 |
| The same, up to 6 words | 88 / 97 | 19 / 100 | 56 / 86 | 96 / 100 |
| A missing word that no silo holds | 92 / 97 | 51 / 93 | 75 / 88 | 54 / 99 |
| One missing word of up to 8 | 86 / 97 | 83 / 95 | 66 / 87 | |
| That, if the others are a phrase | 90 / 97 | 83 / 95 | 75 / 88 | |
| That, if the missing word is the last | 92 / 97 | 99 / 94 | 75 / 88 | |
| That, if instead the sentence has no other word | 91 / 97 | 99 / 93 | 75 / 88 | |

The last two rows were chosen together, on these sets, so their figures are not held out. The first of them removes 15% of the wrong matches in `variants`, and one in
the investigators' questions. The second gains nothing on fraud. In `intents`, both together lower the recall of matches from 53 to 46, and raise the right answers
from 22% to 24%. It is kept because such a record cannot be a paraphrase, and its member stays listed.
A missing word whose two neighbours are adjacent in the record has no substitute either, however long the sentence is.

Any other record that lacks a word can still be a full match, and `missing_terms` names the word. No rule on these features can close that: a record with `local` for `foreign` and one with
`posing as` for `fake` send the enclave the same cells, and only the words' meaning separates them.
