# An independent evaluation of text matching

This entry describes the analyzer of `28f1b5c`, and its experiments run at that commit. [Its replacement](analyzer.md) has its own entry.

## Problem

The analyzer scored 99.9% on identifiers with the ten phrasings written alongside it. Members write other ones.

## Method

`experiments/text_acceptance/` plants cases in CFPB complaints and robocall transcripts (a tenth of
the values in about 5,000 words), and asks 1,700 to 2,200 questions a set through the SDK and a
local cluster of 8 silos with about 125 documents each. Cases and truth are model-labelled; most
names come from 13 Faker locales. Set 1 was written before reading the analyzer's rules. Each later
set was written after the previous set's fixes. Sets 3 and 4 have new phrasings, contexts and
values, but reuse identifier formats, masking forms and narratives.

## Results

Each cell is: the analyzer before this work / **the current one at that set's first run** / after
all fixes. Only the first two are untuned.

| Members found | Set 1 | Set 2 | Set 3 | Set 4 |
|---|---|---|---|---|
| Identifiers, % | **90.5** / 99.7 | 86.8 / **87.5** / 99.9 | 80.2 / **92.1** / 99.6 | 98.2 / **99.2** / 99.7 |
| People, % | **95.6** / 99.4 | 97.6 / **97.6** / 99.9 | 97.1 / **96.7** / 99.9 | 99.5 / **99.5** / 99.7 |
| With a middle name, % | **62.5** / 99.6 | 64.6 / **100** / 100 | 60.0 / **91.7** / 99.2 | 56.0 / **92.5** / 100 |
| Companies, % | **89.9** / 98.5 | 97.9 / **98.5** / 100 | 98.6 / **98.1** / 98.1 | 99.0 / **100** / 100 |
| Three in a question, % | **90.0** / 99.2 | 83.3 / **91.3** / 98.1 | 90.8 / **97.9** / 98.7 | 94.8 / **98.8** / 98.8 |
| Narrative with an identifier, % | **33** / 97 | 21 / **96** / 100 | 31 / **100** / 100 | 45 / **100** / 100 |

| Faults | Set 1 | Set 2 | Set 3 | Set 4 |
|---|---|---|---|---|
| One character off, with a match | **4** / 0 of 138 | 0 / **0** / 0 of 99 | 2 / **0** / 0 of 99 | 3 / **0** / 0 of 138 |
| Unknown person, with a match | **12** / 0 of 209 | 39 / **30** / 1 of 200 | 17 / **7** / 5 of 187 | 23 / **1** / 1 of 193 |
| Filing statements quoted | **7** / 0 of 41 | 8 / **7** / 0 of 23 | 7 / **1** / 0 of 16 | 2 / **0** / 0 of 12 |
| Cards or tax IDs unmasked | **8** / 0 of 64 | 8 / **2** / 0 of 34 | 8 / **0** / 0 of 34 | 8 / **0** / 0 of 64 |

Set 2's last two filing statements were fixed after the cluster runs and checked in process.
`matching_on_faker.py` finds 99.9%, 99.2% and 99.5% of people on three new seeds (98.7% before).

No untuned run reached 99.5% on identifiers. Errors come by template: one phrasing that the planner
misreads (`48392017 2nd request`, `... - 5 payments`) loses every value asked that way, so a set's
sample size is its 15 phrasings and not its thousand values. Expect more such phrasings.

## What failed

Set 1's chatty questions were first fixed by listing their words (`urgent`, `314(b)`). People in
set 2 did not improve at all. What generalized was reversing the default: two unlisted words are a
name unless the question has more than four topic words. One more of 409 SciFact claims and of 354
XQuAD questions is now restricted. Likewise, adding filing phrases took set 2 from 8 leaks to 7,
whereas treating `file` without an object as a filing statement took set 3 from 7 to 1. That rule
also selects 28 phrases in 5,299 complaints (1 before, and 105 with fewer exceptions).

## Identifiers in a narrative

| Option | Outcome |
|---|---|
| They restrict | 21% to 45% found: the asker's own account number hides the pattern. |
| They only rank | Not built. A holder whose record tells another story would be missed. |
| The pattern counts only if nobody holds one | Not built. The asker's own silo, or one false claim, would suppress every other match. |
| Holders, then pattern matches, unless the request names a party | Chosen. All 36 long lookups still name only holders. |

A silo runs such a plan twice, which needs no change to an engine. Its precision is 84% (133 of 158
members over four sets). With 1,900 words of unrelated complaints pasted first, recall is 100% and
precision 50%, although members that match those complaints are arguably right.

## Subjects of a filing statement

Dropping the whole sentence lost an account that occurred only there. Quoting its other clause was
rejected, since an excerpt is a whole sentence. The statement now goes through the question planner,
and only its parties' terms are indexed, on a blank, unquotable sentence. The cost: the excerpt then
lacks the identifier, which an asker can notice. A match in a title, or in a `match_only` document,
looks the same.

## Planning time

Three alternating runs on one core, load average about 12.

| Question | Before | After |
|---|---|---|
| 2,000 words of complaints, ms | 16.4, 15.5, 15.8 | 7.0, 5.2, 5.5 |
| Generated narrative, µs | 419, 433, 427 | 176, 165, 178 |
| Identifier, µs | 107, 94, 96 | 140, 92, 96 |
| Identifier, thousands of instructions (Cachegrind) | 562 | 464 |
| Analysis of a generated document, µs | 39, 32, 32 | 35, 38, 38 |

A narrative's chunks are classified once and cached, and only five words around a possible mention
are parsed. Parsing each whole sentence with a possible mention still covered a quarter of the text.
Identifier questions did not get measurably faster: no function has a tenth of their profile. A
cache of whole plans was rejected, because its timing would tell one member what another had asked.

## Left

- A lower-case company of ordinary words with no legal form (`prime time tickets`) only ranks.
- A spaced code with a word-like group (`NTHS US 3N ENT`, `20260315 IOREDHAS 247385`) is not joined.
- `double eight` in a dictated number is not read as digits.

A third evaluation is in [code-words.md](code-words.md).
