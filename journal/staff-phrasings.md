# Seven fresh sets of records and questions

## Problem

Each earlier evaluation found new faults on its first run. The targets are 99.5% of holders, and at
most 1% of near misses with a match, on phrasings that the rules have not seen.

## Method

`experiments/staff_phrasings/` plants every form of a value in a different one of 8 silos, inside
real complaints and robocall transcripts, and answers 2,600 to 4,600 model-labelled questions a set
in one process. Set 1 was written before reading the analyzer. Each later set was written after the
previous set's fixes, so it is fresh but not blind. Sets 5 to 7 also have fewer and less unusual
formats: the old analyzer already finds 99.2% of set 7's identifiers.

A near miss has one digit changed, or a name's first word replaced by that of another planted name.
The people are harder than average: about one in five has a name with an English word in it.
"Pairs" are 4 to 34 literal cases a set, such as dictated numbers.

## Results

Each cell is: before this work / **at that set's first run** / after all fixes.

| Holders found, % | Identifiers | People | Companies | Pairs |
|---|---|---|---|---|
| 1 | 95.1 / **95.1** / 99.8 | 98.7 / **98.7** / 99.8 | 96.7 / **96.7** / 99.7 | 64.7 / **64.7** / 100 |
| 2 | 94.8 / **98.2** / 100 | 98.8 / **99.9** / 99.9 | 96.1 / **96.4** / 98.5 | 77.8 / **92.6** / 100 |
| 3 | 97.8 / **98.9** / 99.8 | 98.8 / **98.8** / 99.3 | 98.0 / **98.0** / 100 | 50.0 / **70.8** / 95.8 |
| 4 | 90.6 / **94.8** / 99.5 | 99.3 / **99.4** / 99.7 | 98.4 / **98.4** / 99.1 | 68.8 / **100** / 100 |
| 5 | 97.4 / **100** / 100 | 98.6 / **99.0** / 99.0 | 99.7 / **100** / 100 | 66.7 / **91.7** / 100 |
| 6 | 95.7 / **100** / 100 | 94.8 / **95.5** / 100 | 100 / **100** / 100 | 50.0 / **100** / 100 |
| 7 | 99.2 / **100** / 100 | 99.3 / **99.9** / 99.9 | 97.7 / **100** / 100 | 50.0 / **100** / 100 |

| Near misses that match, % | Identifiers | People | Companies |
|---|---|---|---|
| 1 | 1.0 / **1.0** / 0.0 | 3.8 / **3.8** / 0.4 | 25.6 / **25.6** / 14.4 |
| 2 | 1.4 / **0.6** / 0.5 | 2.5 / **2.7** / 1.0 | 18.8 / **18.8** / 11.2 |
| 3 | 1.7 / **1.4** / 0.0 | 6.7 / **6.5** / 2.1 | 17.5 / **17.5** / 16.2 |
| 4 | 0.7 / **0.7** / 0.0 | 2.5 / **2.1** / 1.2 | 14.4 / **14.4** / 16.9 |
| 5 | 0.0 / **0.0** / 0.0 | 4.8 / **4.4** / 3.1 | 20.6 / **21.2** / 17.5 |
| 6 | 0.0 / **0.0** / 0.0 | 2.5 / **2.1** / 1.2 | 5.5 / **5.5** / 4.7 |
| 7 | 0.0 / **0.0** / 0.0 | 3.5 / **1.0** / 1.0 | 7.8 / **7.0** / 5.5 |

Set 7 is the first to reach 99.5% for all three kinds untuned. **Near misses of names do not meet
their target.** Set 4's first run includes one mislabelled wallet format, corrected for the other two.

The older sets of [code-words.md](code-words.md) lose their 15 false matches among present values,
and change in no other way. At 30 silos, the SciFact ratios went from 0.991 and 0.979 to 0.994 and
0.980, and XQuAD lost one of 258 questions. The cost is more restricted questions: 16 of 809 SciFact
claims (13 before), 21 of 612 XQuAD questions (19) and 255 of 6,000 complaint sentences (237).

## Changes

Rules were measured by round, so the last column gives the failures that each one removed.

| Change | Removed |
|---|---|
| Spaced punctuation joins only similar groups, and a lone `one` is not a digit | Every value after `Priority 1:`, `tier 1 -` or `Quick one -`: most identifier misses of sets 1 and 4 |
| Dictation is transcribed at import: `double`, tens, fillers, `K as in kilo`, quantities | 6 of set 1's 12 missed pairs. Such a card number is now masked too. |
| A name of two English words has an exact term, made from adjacent words of the same case | `Will Banks` for `banks will`, and `Chase Long` for `Chase for a long time`. With the first round, set 1's false matches among present people fell from 55 to 9. |
| A question is a lookup unless it is keywords, one impersonal claim or one open question | With its round, set 3's missed companies fell from 26 to 3 |
| The whole object of a request is a name if each word can be part of one | With its round, set 1's missed people fell from 44 to 12 |
| Abbreviations do not count as names in a list | `ORIG RHODES, DUSTIN REF` was read as two people: set 6's 261 misses |
| An IBAN's length comes from its country | Half of an IBAN matched an IBAN with one digit changed |
| `complaints` is boilerplate, and `money gram` is `MoneyGram` | The MoneyGram probe of `benchmarks.public_corpora`: 1 of 3 members, now 3 |

## What failed

- Dropping `Jr` from phrases, so that `PRUITT JR, EVANDER` matches, reduced `J&R Logistics` to
  `logistics`. The suffix now gets an auxiliary term instead.
- Treating all words of a capitalized run as a name restricted `RNA polymerase II` and
  `call Nelnet`. A run must now have one letter case.
- Random token sequences found an `IndexError` in one new rule that no set had reached.

## Left

- A lower-case company with no legal form or trade word (`eastgate dental care`) only ranks. Its
  holders are found, but `zamani dental care` matches them too. Restricting such phrases would give
  a false all-clear for `livestock feed diversion`, which is the worse error.
- `Orvanta LLC` is searched as `Orvanta`, because members omit legal forms. So it matches
  `Orvanta Capital Advisors`, which the sets count as false.
- Names made of request words (`Ty Oh`) only rank, and `Jiahui Luo` does not find `LUO JIA-HUI`.
- Two eight-digit halves of a card are also searched as two accounts.
