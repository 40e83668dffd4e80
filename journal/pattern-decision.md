# The pattern decision

Figures are member recall / precision in percent, at 120 silos on held-out data. Most cells have 48 to 120 questions, and a new
seed for the rings or for the fit moves one by up to 10 points.

## Problem

At `28f1b5c` the enclave classified a question as a description, narrative, fact, claim or keyword list, and had a rule for each.
A wrong class gave a wrong answer, and the rules needed English word lists inside the image. It asserted any record that shared
enough words: 54 / 22 on CLINC150's intents, and 41 to 74% precision on schemes that share parts. "This was not check washing" was
the best match for `check washing`.

Its hybrid option reranked by `potion-retrieval-32M` at 90 times the search CPU, and did not change the decision:

| | Intents | Close, among 48,000 complaints | `composites`; `reworded`; `variants` | Near misses | SciFact ratio |
|---|---|---|---|---|---|
| `28f1b5c` | 54 / 22 | 84 / 97 | 99 / 61; 100 / 41; 100 / 74 | 25 | 0.987 |
| `28f1b5c`, hybrid | 54 / 22 | 83 / 97 | 99 / 61; 100 / 41; 100 / 74 | 25 | 1.009 |
| The model, without word vectors | 49 / 70 | 77 / 98 | 92 / 96; not run | 15 | |
| **The model** | 50 / 71 | 82 / 98 | 92 / 96; 88 / 93; 100 / 92 | 11 | 0.949 |

So the hybrid option is gone. Most of the gain comes from the model and its data; word vectors add 1 to 5 points of recall.
SciFact lost 4 points. One of them is from claims whose gene names are read as subjects, with no pattern.

## Silo: one table keyed by term

A term's vector is the frequency-weighted mean of its words' vectors, in int8. The table holds 59,870 terms in 18 MB, and all silos
of a machine map one file. The kernel reads the forward index, so a search needs no tokenizer.

| Kernel, on short CLINC150 questions | µs a query |
|---|---|
| Compare every word of the three passages, and choose the best sentence by cosine | 36 |
| **Choose the best sentence by equal words, and compare only five sentences** | 9 |
| The same without vectors | 6 |

On complaints, with cold caches on an overloaded machine, the kernel took 43 to 47 µs. Prefetching the vectors gave 41 to 43.

## Enclave: which features

A numpy prototype with its own tokenizer compared about 40 features by held-out weighted log loss. Refitting moves the loss by about 0.03.

| Features | Loss |
|---|---|
| Cosine, coverage, runs of covered and missing terms, the pattern's size | 2.20 |
| The same, with medians over the other silos' passages | 2.11 |
| Without medians, but with word positions, missing phrases, lengths and unknown terms | 1.79 |
| And the silo's own other passages and concentration of the terms | 1.72 |
| And the consortium's size | 1.59 |

The size let the network recognize data sets, so each set is now fitted at several sizes. On that larger pool:

| Change, from 1.58 | Loss | Decision |
|---|---|---|
| Corroboration: the terms occur mostly together | 1.51 | Kept. Other silos' passages can only raise it. |
| Medians, or the 85th percentile, over other silos' passages | 1.56 | Dropped. A passage could then demote another member's. |
| Weigh a word by its rarity in general English, not by its vector's norm | 1.57 | Kept, so both modes share their weights |
| Only that rarity, without the consortium's IDF | 1.65 | Dropped |
| 4 or 16 hidden units, not 8 | 1.65; 1.56 | 16, and later 24: with more weight on shared parts, `variants` rose from 91 / 88 to 100 / 92 |

Removing one group at a time from 1.49: the pattern's weight 1.57, length 1.56, concentration 1.56, positions 1.54, the two cosines 1.51,
and the silo's other passages 1.47. Word order matters more than the sentence's cosine, which I had expected to dominate.

A network with sign constraints is three matrix products in numpy, and is smooth outside its data. Boosted trees were not tried.
The goal was 200 µs a query, and an overloaded machine measured 340 to 580. The profile is flat, and the network is 5% of it. Gathering the
replies slot by slot gained nothing.

## What went wrong

- **Tuning on travel, cars and work gave 56 / 44 on banking and credit cards.** Only those domains collide with the complaints around
  them, so the fit had never seen that error. Now each half has one financial domain. This split was chosen after seeing the failure.
- **In a consortium of six documents, one shared word was a match.** Every very short record of the tuning data had been a true one.
  Terse decoys and 36 tiny consortia were added, and a match now needs two terms.
- **"The exact phrase is always a match" lowered the precision on intents from 74 to 58.** `What is my balance?` reduces to one
  common word. Such a phrase is now only a possible match. That still lowers the precision of listed members by about 15 points, to
  below the target of 45. It stays, because the alternative is "no member has matching records" for a phrase that all of them hold.
- **Investigators' short labels found few records that use other words.** Raising the cost of such a miss eightfold took the listed
  recall of descriptions in other words from 21 to 33 among 48,000 complaints, and their precision from 85 to 49. A record that shares
  no word with the pattern is never retrieved, whatever the costs.
- **That change cost the match output 5 to 9 points of recall,** because the outputs share hidden units. Its loss now weighs four times as much.
- Demoting contradictions changed recall by at most one point on intents and complaints.

The costs in `benchmarks/quality/fit.py` were set over about 40 fits whose held-out figures were visible, so those figures are optimistic.

## Names of typologies

On the first set of blind, model-written investigator questions, 5 of 20 pattern questions were right, and 41% of their holders were
listed. The wider possible tier gave 6 and 49%, because most missed records shared no distinctive word with the question.
Neighboring vectors were not tried for retrieval, since no neighbor of "pig" or "butchering" concerns trading platforms.

A glossary of 36 typologies, each with groups of cue words, gave 13 and 77%. It was written after reading that set's failures, so
this is an upper bound. The silo searches the cues at query time. Indexing them instead would slow every import, and an edit would need a rebuild.

The load generator's random words named a typology in 5% of its descriptions. Now a pattern that is mostly other words must share a cue
with the record, which gave 2% and changed nothing in the blind set.

### A second blind set, and signatures

The second blind set showed that upper bound for what it was: 13 of 24 pattern questions were right. One line of 32 words could not hold
the ways in which notes describe a scheme, and a pattern reached only one typology, only by name. The glossary now has 84 typologies,
414 names and 130 signatures.

Cells are listed recall / precision, in process. The blind sets have 12 silos, and the complaints 120. Set 1 and the first 12 pattern
questions of set 2 guided the changes. I did not read the other 12 or their records, but the failures of all 24 had been read once
before this work was planned. The complaints' held-out errors guided steps 2 and 3.

| Step | Set 1 | Set 2, first half | Second half | Complaints: close | Label | Other words |
|---|---|---|---|---|---|---|
| Before | 77 / 57 | 78 / 45 | 55 / 52 | 99 / 60 | 68 / 63 | 42 / 63 |
| 1. Several signatures, other names, descriptions and alternatives | 92 / 47 | 100 / 40 | | 100 / 50 | 75 / 38 | 51 / 45 |
| 2. Cues must be close together. Ambiguous names count only in questions. | | | | 100 / 54 | 73 / 57 | 52 / 54 |
| 3. Common cues removed, 7 typologies added, and one typology for a long pattern | 97 / 78 | 100 / 82 | 70 / 67 | 100 / 57 | 80 / 62 | 58 / 61 |
| 4. More signatures, from 40 terse notes of my own | 97 / 78 | 100 / 79 | 75 / 68 | 100 / 57 | 80 / 61 | 59 / 61 |
| Rejected: a terse passage may lack one group | 100 / 43 | 100 / 27 | | | | |
| **5. A long pattern's lead needs two of its words** | 97 / 78 | 100 / 79 | 75 / 68 | 100 / 60 | 80 / 61 | 53 / 62 |

In the second half, right answers rose from 5 to 9 of 12. Coverage remains the weakness: before step 4, only 16 of my 40 notes were found.

- Stemming made some cues common: "customs" is "customer", "accountant" is "account" and "dating" is "date". Printing the cues that each
  typology found in 6,000 real complaints exposed many such words.
- Omitting leads with a negated cue lost a holder, because a negation in an unpunctuated note covers too much.
- Leads stay possible matches, since a fifth to a third of listed members are wrong. So full-match recall on set 2 is still 16%.
- Each line of a typology is one search. In three alternating runs at a load of 40, a label took a silo of 6,000 complaints 600 to 1,040 µs,
  up from 250 to 460. The generated workload took 87 to 115 µs a query, against 106 to 119. Reading the glossary takes 11 ms, once.

Without vectors, `Direct Debit fraud` fully matched "A Direct Debit was set up". No feature tells that the missing word is what makes
the label an accusation. The enclave now has seven such words, as an exception to having no word lists, because only it knows which word is
last. Labels among complaints lost half a point of recall.

## Left open

Narratives are mostly possible matches, where `28f1b5c` asserted them. Only 32 words reach the silos, and a narrative among asides looks
like a scheme that lacks a part. At 680M generated documents, half of the absent patterns get possible matches.

The entries [match-decision](match-decision.md), [shared-parts](shared-parts.md), [monotone-matching](monotone-matching.md) and
[narrative-recall](narrative-recall.md) describe the replaced models. Their scripts run at `28f1b5c`.
