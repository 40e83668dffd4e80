# A match decision that no reply can reverse

This entry describes the model of `28f1b5c`, and its experiments run at that commit. [Its replacement](pattern-decision.md) has its own entry.

A dishonest reply must not displace another member's match. [The previous rule](shared-parts.md)
broke that in three ways. One silo could supply the second-best passage, which set a reference level; it could be the
second holder that made a part required; and it could fill three of the ten positions for partial matches.
`tests/answering/test_displacement.py` fails on that rule for all five kinds of question.

By induction over silos, the invariant means that the decision is **monotone**: given the term statistics, a passage
that matches alone matches beside any other passages. So no threshold may depend on how good the other passages are.

Figures are recall/precision in percent on the tuning split, in one process, pooled over 3 to 120 silos. The data and
the loss changed during the work, so compare losses within a line only. [Later work](narrative-recall.md) changed the
narrative model, the IDF exponents and the treatment of claims, so "shipped" here means commit 71a241e.

## The model

Evidence is linear in eleven features, with one set of coefficients for descriptions and one for narratives. Two
counts over the other passages enter it, and both can only raise it:

- **Specificity.** The share of a term's occurrences that are in confident matches.
- **Explained absence.** The old rule looked for passages that hold a missing part *without* the rest. That count is
  the term's passage frequency minus the released passages that hold it *with* the rest. The frequency is a bounded
  statistic, and a released passage can only reduce the difference.

| Rule | Schemes | Narratives | Narratives among complaints | Robocalls | Composites | Their narratives | Variants | Unplanted schemes matched, among notes / complaints | 120 x 3M documents |
|---|---|---|---|---|---|---|---|---|---|
| Previous, not monotone | 91/98 | 77/98 | 71/99 | 90/85 | 100/75 | 88/53 | 100/65 | 6.4% / 7.6% | 100/79 |
| The passage alone, 7 features | 67/100 | 76/99 | 69/100 | 90/98 | 99/83 | 99/26 | 100/82 | 6.4% / 8.3% | 100/100 |
| **Shipped** | 91/98 | 91/99 | 82/99 | 98/96 | 97/75 | 98/40 | 100/79 | 0.8% / 3.3% | 100/100 |
| Shipped, threshold 1.5 lower | 91/96 | 93/99 | 84/99 | 100/95 | 98/71 | 98/35 | 100/72 | 1.7% / 6.4% | 100/100 |
| Refitted to favor recall | 97/99 | 95/98 | 83/99 | 100/91 | 97/65 | 98/32 | 100/69 | 0.8% / 3.3% | 100/100 |
| Refitted to favor precision | 81/96 | 81/99 | 65/99 | 82/95 | 92/84 | 94/56 | 99/91 | 1.4% / 3.3% | 100/100 |

The first row lacks [synonyms](synonyms.md), and the first two rows have a smaller pool. The script of the refits
was not kept. No fit meets both targets on both kinds of data: a record with two thirds of the words is a
paraphrase in one and another scheme in the other. A fit halfway to "favor recall" had 93/99 on schemes, but named
other schemes in a unit test and missed a generated ring member, so it was dropped.

`experiments/match_ablations.py` refits the later model, on its larger pool, without one feature. With all of them, the
loss is 11.92.

| Omitted | Loss | Omitted | Loss |
|---|---|---|---|
| `sentence_weight` | 18.68 | `cohesion` | 12.15 |
| `specificity` | 14.90 | `window_coverage` | 12.13 |
| `missing_phrase` | 13.22 | `surprisal` | 12.11 |
| `sentence_coverage` | 12.58 | `missing_term` | 12.07 |
| `length` | 12.39 | `missing_share` | 12.03 |
| `third_weight` | 12.30 | `summary_weight` | 11.96 |

Without `specificity`, descriptions of schemes have 77% recall instead of 91%. Without `missing_phrase`, composite
descriptions have 51% precision instead of 74%.

## Where the misses come from

Of 4,560 expected narrative members among complaints, a nearly final fit missed 795. The silo had not released the
passage for 155, of which 126 were in plans of over 64 terms, and the enclave rejected 640. Among routine notes the
counts were 22 and 286 of 4,096. For short narratives the ranking is almost perfect (R-precision 0.99), so only the
threshold fails, and the invariant forbids deriving it from the ranking.

Most unplanted schemes that match among complaints are label errors, or nearly. In a sample of eight, seven passages
held every word apart from "fraud", "scams" or "impostors": "fake crypto trading platforms", "roofing contractor".

## Which passages a silo releases

| IDF exponent | Narrative R-precision among complaints, four corpora | SciFact topical nDCG |
|---|---|---|
| 2 | 0.90, 0.91, 0.79, 0.83 | 0.689 |
| 3 | 0.95, 0.89, 0.89, 0.90 | 0.681 |
| 4 | 0.95, 0.88, 0.90, 0.90 | 0.679 |
| 6 | 0.94, 0.87, 0.89, 0.88 | 0.678 |

Silos use 3 above 32 terms. They use 1 up to four terms: with 2, ten silos of 10,000 documents sometimes released
nothing above the enclave's cut for partial matches. A second cut in the silos' order fixed that too, but raised the
mean number of citations from 64 to 94. Longer keyword lists can still get fewer than ten citations.

## Partial matches without a top ten

A search cites the passages above the BM25 score that 30 passages would reach if terms were independent. For prose
the count is 1, because its terms are not: 0.3, 1 and 30 gave nDCG 0.687, 0.689 and 0.689 on topical SciFact, and
named 11, 17 and 53 members. **The cost is longer lists:** 20 to 36 members for a claim, and about 65 citations for
four keywords, where there were about ten. In 2,000 keyword queries the minimum was 18 at 120 silos, and 14 at ten.

A fact question abstains on its best BM25 score over the square root of its term count. Thresholds of 0.26, 0.28,
0.29 and 0.35 gave 90.7%, 90.4%, 90.1% and 87.6% on XQuAD's first three excerpts, and matched 12%, 7%, 3% and 1% of
trivia. The description model in its place gave only 87.9% at 10%.

On topical SciFact the whole loss is the limit of three passages a silo: in a simulation with five clusterings, the
ratio is 0.986 with it and 1.011 without. None of 30 changes to k1, b, the IDF exponents, titles, common words or a
topicality prior gained much more than one standard error (0.003 to 0.006), so the prior is gone. Reranking in the
silo by cosine would take hybrid retrieval from 0.999 to 1.007; it is not built.

## What inflated statistics can still do

One silo reports the largest possible frequency for all terms, or for one of eleven random halves. These are the
shares of correct matches that at least one such reply removed:

| Frequency of a missing term | Schemes | Among complaints | Robocalls | Four tiny silos | Generated rings |
|---|---|---|---|---|---|
| Winsorized sum | 5.9% | 2.7% | 5.1% | 8.1% | 0% |
| **Sum without the largest silo** | 1.2% | 2.4% | 2.7% | 1.5% | 0% |

The loss went from 6.98 to 7.02.

## What failed

- **Log loss** hedged between the two kinds of data: 51% recall on scheme narratives, and 63% precision on composite
  ones. The fit now minimizes smoothed recall, precision and abstention errors.
- **Boosted trees** with monotone constraints reached 85/98 and 93/68 on those two, but matched up to 20% of unrelated
  questions, and had 63% precision on schemes.
- **Two gates**, for relevance and completeness. Fitted in turn, they gave 90/99 and 95/58, but 57% recall among
  complaints. Fitted jointly, the second gate became a constant.
- **Token positions in the reply.** The guess was that adjacent words confirm a match. Their coefficient was
  *negative*: a collocation is one piece of evidence, and verbatim phrases mark a shared template. Adjacency in the
  question's own order gives the same signal with no wire change, as part of `missing_phrase`.
- **A smooth kernel instead of windows** had loss 3.76 against 3.20 on narratives. For weighting the missing terms
  alone, it gained 0.17.
- **A second round of feedback** gained at most 0.04 of 6.96. Lower weights for routine banking words cost 0.1, and are gone.
- **Specificity of one term** instead of two had a slightly lower loss (6.99 against 7.04), but lower precision on
  short labels (92 against 96).
- **No floor for dense sentences** missed the only member of a ring in 2 of 24,000 generated narratives. With it, none.

## A fresh set

A set of 14 new schemes in three new styles, which was not kept, was model-written after the features were
chosen and evaluated once, and nothing changed afterwards. **The tuning split's gain in recall did not replicate:**

| Rule | Background | Description | Narrative | Label | Unplanted schemes matched |
|---|---|---|---|---|---|
| Previous | Routine notes | 87/100 | 88/100 | 60/99 | 0% |
| Shipped | Routine notes | 91/100 | 86/100 | 58/100 | 0% |
| Previous | Complaints | 98/99 | 81/100 | 70/99 | 4.8% |
| Shipped | Complaints | 85/100 | 69/100 | 58/99 | 3.6% |

Each cell has 28 questions, so a few large rings decide it. The tuning split has only 25 schemes, and the word lists
were written after reading them. More varied tuning text is the next step.

Two behaviors that had tests are gone on purpose: three of seven words no longer match among ten million passages,
which was the false match at scale, and a search no longer favors a silo that specializes in its topic.

## Cost

On four keywords at 120 silos, in batches of 32, composing took 283 µs a query before and 137 after (the best of 60
runs, alternating), or 435 and 218 with the machine loaded. Citations and spans are now computed for a whole group
of queries, excerpts are split into words only if their digits agree, and keywords skip the match model; these were
not timed separately. Expanding in the client did not improve (49 against 54 µs): a check for control characters
went from 2.4 to 0.4 µs an excerpt, but there are six times as many citations. A narrative, and a query alone in its
batch, cost more than before, because the model makes more passes over its arrays.
