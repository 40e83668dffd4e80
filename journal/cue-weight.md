# Grading a typology by its cues

## Problem

In 0.2.0 every silo found a pattern's typology, searched each line of the glossary in Python, and reported one bit, which could only make a
possible match. That cost 600 to 1,040 µs a silo. A fifth of holders were full matches, and an answer listed 31 wrong members of 120.
An offline study proposed that the asker send the typology's rarest cue words, and that the enclave sum their IDF.

## Data

Two models that had seen neither the code nor the glossary wrote 135 questions, each with three true records and one or two hard negatives:
ordinary business on the topic, or a review that ruled the pattern out. Real complaints in passages of 56 words are the filler. Filler is
not judged here, so a complaint about a washed check counts as wrong for `check washing`. These are tuning figures. The new glossary was
written after seeing the questions of the first 45 and some others, but only nine of the records. `docs/quality.md` has a fresh set.

## Which cues

Average precision (AP) of the plain sum over all passages, without retrieval:

| Cues | 12,000 passages | 120,000 |
|---|---|---|
| None | 2 | 2 |
| The old glossary's, rarest in English first | 17 | 11 |
| A new glossary's, rarest first | 44 | 33 |
| **The new glossary's, in written order** | 47 | 36 |

The old entries were signatures, groups of words that had to occur together. As a bag they were poor: some had only six cues, and the rarest,
such as `endoscope`, never occur. Signatures also missed a fifth of the questions. An entry is now one ordered list, which serves both to
recognize a description and as its cues. Letting a description reach a second typology added nonsense (`account opening` reached money
mules), so only a name does.

## The weight

| Change to the plain sum, each alone | AP at 12,000; 120,000 |
|---|---|
| IDF less 2 | 50; 40 |
| IDF squared | 51; 41 |
| The root of the IDF | 40; 28 |
| Half of the IDF from general English | 41; 30 |
| The pattern's own words at 0.7 | 54; 43 |
| The same at 1.3 | 39; 29 |

The wrong guess was that the asker's own words are the best evidence. Hard negatives repeat them, and true records seldom do.
A logistic fit on real replies gave them 0.33, a negated one -0.33, and a negated cue 0.44:

| Grader, on the silos' replies | AP at 12 x 1,000 | 120 x 1,000 | 12 x 120,000 |
|---|---|---|---|
| The fitted model of 0.2.0 | 8 | 1 | 3 |
| The plain sum | 44 | 33 | 22 |
| Affirmed cues alone | 54 | 39 | 27 |
| **Those fitted weights, on IDF less 2** | 57 | 46 | 33 |
| Eleven features, with the model's odds and the vectors' cosine | 58 | 48 | 33 |

The thresholds for a fixed precision were 15.2, 17.6 and 20.7, which is 4 + 1.2 ln(passages). Beyond 1.4M passages that is an extrapolation.

## Retrieval

With the ranking of narratives (IDF cubed, the 16 rarest terms, and 16 passages rescored), 77, 79 and 46% of the true records were released at
the three sizes. Ranking by all 32 terms with the enclave's weights released 76, 78 and 49%, and reads no passage twice, so it stays.

## What remains of the model

Close descriptions of planted schemes are matched by their own words, exactly like the hard negatives. No rule separated them well.

| A match of the model, for a pattern with cues, also needs | Matches at 12 x 1,000 | Close descriptions |
|---|---|---|
| Nothing | 43/54 | 80/98 |
| A possible cue weight | 43/64 | 40/99 |
| One cue, or three quarters of the words | 43/57 | 73/98 |
| A possible weight, with the own words in full | 43/57 | 76/99 |
| **One cue or every word, for up to six words; any cue adds 0.7 to the log-odds** | 43/54 | 82/98 |

The last rule keeps a real winner's tax question from matching `lottery winners asked to pay taxes and fees`. The fourth did not, because
a small consortium overrates words such as `tax`. Words of clearance, such as `verified`, marked only 11 to 42% of held-out hard negatives
and 4 to 13% of true records, and would take the place of cues, so they were not built.

`sextortion` was a synonym of `extort`, and made 106 complaints about debt collectors full matches. It is its own term now.

## The possible threshold and the consortium's size

Without a typology, the model's threshold for a possible match also rises with the number of members. That cut wrong members of 120 from
6.5 to 5.4, but only 49% of the peers' keyword answers still had ten excerpts, against 99%. Exempting passages that hold an asked word
that English lacks, as names of sites and apps are, kept the 5.4. A cap on weak listings was rejected, because one member's passages could
then displace another's.

## A blind set

`benchmarks/quality/data/patterns/f.json` was first run at `4ee7bb6`; `a` to `e` are the tuning sets above. Unjudged filler counts as wrong.

| Matches | 12 x 1,000 | 120 x 1,000 | 12 x 120,000 | Listed at 120; wrong members |
|---|---|---|---|---|
| First run | 48/72 | 43/30 | 32/22 | 54%; 5.2 |
| With describing words and about 30 more cues, no longer blind | 58/78 | 52/36 | 41/26 | 64%; 5.4 |

Plain descriptions often reached no typology, because a question says `looks up customer details and sells them` where a record says `screenshots`.
An entry now also has words that only recognize a description. Over all six sets at 12 x 1,000:

| Change | Matches | Listed |
|---|---|---|
| None | 44/58 | 61/46 |
| **Describing words** | 45/59 | 64/47 |
| And two words reach a typology, instead of three | 45/59 | 64/48 |
| And the pattern's own words at 0.5 | 46/59 | 64/46 |
| No other change, and a possible margin of 7 instead of 4.5 | 44/58 | 68/33 |

Two words made `gift cards` a typology. The wider margin makes more answers right by a measure that ignores wrong possible matches, but it nearly doubles those.
A steeper match threshold does not raise precision: with 2.4 instead of 1.2 for each factor of e, set `f` had 41/38 at 120 x 1,000 and 23/18 at 12 x 120,000.
In a sample of wrong matches, some were complaints on the topic, and others shared only the question's everyday words, such as `buyer` and `seller`.

Requiring every word of a short description cut the full matches of real robocalls from 89% to 60%, because a call's transcript lacks
`calls saying`. Ignoring words that frequent restored 89%, and left the tuning figures within a point.
