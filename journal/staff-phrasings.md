# Nine fresh sets of records and questions

This entry describes the analyzer of `28f1b5c`, and its experiments run at that commit. [Its replacement](analyzer.md) has its own entry.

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

## Sets 8 and 9: near misses of names

Both were written together, before their author had read the analyzer or sets 1 to 7, with most
names drawn from Faker. They add near misses with another surname or trade. Set 8 was used for
fixes. Set 9 was run once, afterwards; one author wrote it and the fixes, so it is not independent.
Each cell is before / after.

| Set | People missed | Companies missed | Near misses that match: people | Companies |
|---|---|---|---|---|
| 1 to 7 | 142 / 88 of 40,320 | 38 / 25 of 8,448 | 49 / 31 of 3,360 | 134 / 127 of 1,056 |
| 8 | **12** / 0 of 5,484 | **38** / 0 of 2,172 | **0** / 0 of 504 | **4** / 2 of 236 |
| 9 | 28 / **0** of 5,484 | 17 / **3** of 2,172 | 0 / **0** of 504 | 10 / **10** of 236 |

Untuned figures are bold. Both sets find every identifier (1,256 and 1,264) and match no changed
one (188 and 184). Of 10 literal pairs each, one has a false match. **Near misses of companies
still miss the target: 4.2% on set 9.** Many of those in sets 1 to 7 are not names that anyone would
ask for, because the first word was swapped mechanically: `The Holdings Pty Ltd`, `7 Capital`.

| Change | Removed |
|---|---|
| The word after `anyone` or `who` is a verb (`does anyone bank velez imports inc`) | 30 of set 8's missed companies |
| `j and r` is `J&R` | The other 8 |
| A name is also divided at a syllable or prefix (`Xiao-Ming`, `O Rourke`) | Set 8's 12 missed people |
| An unlisted word before a trade is a name: required if it is plainly a party, else optional | With more request phrases, 5 of the 13 company near misses of sets 6 and 7 |
| `originator` is a role, and `used cars` is no verb | Two causes in set 9, fixed after its run and so not in the table |

On the quality benchmark's tuning split, recall of loose patterns went from 0.267 to 0.288 and no
recall or precision fell by more than 0.001. In three alternating runs on one core, planning took
185-202 µs for an identifier question (152-166 before) and 112-135 µs for a pattern (105-114).
Plain questions and import changed by less than the noise.

Two designs lost:

- **Always requiring an unlisted word before a trade.** It removed 10 more company near misses.
  But it restricted 10 of 60 model-written pattern phrases that were unrestricted before
  (`hawala networks`, `phantom debt recovery`), each a possible false all-clear. The chosen rule
  restricts none of them, and no more SciFact claims or XQuAD questions than before.
- **A term for each proper noun that no trade word continues**, so that `Orvanta LLC` finds
  `Orvanta` but not `Orvanta Capital` (`patch -p1 < journal/experiments/staff_phrasings/name_ends.patch`).
  It removed 9 of the 129 remaining company near misses of sets 1 to 8. Marking every unlisted word
  added 31% to SciFact's terms, so lower-case words were marked only where a sentence has few. That
  still added 4.5% to the terms of complaints and 42% to their dictionary, and missed 0.7% of
  lower-case complaints and 6% of lower-case transcripts that hold the name without a legal form.
  Passage lengths changed too: recall of short complaint patterns fell from 0.975 to 0.923, and the
  BM25 reference test failed. A phrase operator for "not followed by" would cost no terms, but
  changes the plan format and both engines; it was not built.

## Left

- `Has anyone seen zamani dental care?` cites holders first, but also matches
  `eastgate dental care`. A company of ordinary lower-case words only ranks.
- `Orvanta LLC` is searched as `Orvanta`, because members omit legal forms. So it matches
  `Orvanta Capital Advisors`, which the sets count as false.
- Names made of function or request words (`he ping`, `TY OH`) only rank.
- Two eight-digit halves of a card are also searched as two accounts.
