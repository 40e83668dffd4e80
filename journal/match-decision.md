# Deciding which members match a pattern

Every silo returns its best three passages whether or not they are relevant, so the enclave must decide. The first
rule, 40% of the IDF weight of the known terms, matched 59-72% of the unanswerable questions of the scheme sets, and
kept 0.66 of central nDCG on SciFact. Figures are recall/precision in percent on the tuning split, in one process.

## The first rule

[Deciding from the agreement among passages](shared-parts.md) replaced its thresholds.

Evidence is linear in four features of the passage alone: the squared term weight that it holds in the question's
best run of 14 terms, that weight's share, the share of all terms, and its length. Evidence 1 matches, and 0.71
matches if two silos reach 1. This comparison used 12-term runs:

| Rule | Reworded schemes | Their narratives | Robocalls | Composites | Unplanted schemes matched |
|---|---|---|---|---|---|
| Any term | 100/13 | 100/12 | 100/36 | 100/9 | 95% |
| Half of the terms | 64/100 | 18/16 | 99/89 | 100/62 | 19% |
| Evidence 1 only | 68/100 | 49/100 | 73/98 | 100/34 | 1.1% |
| **With corroboration** | 84/98 | 66/99 | 85/96 | 100/24 | 1.1% |
| And 50% of the second silo's coverage | 73/100 | 62/99 | 81/96 | 100/46 | 1.1% |
| And 50% of the best silo's | 72/100 | 61/99 | 81/96 | 100/47 | 1.1% |
| And 80% of the best silo's | 39/100 | 46/100 | 68/98 | 98/99 | 1.1% |

No rule passes both reworded schemes and composites: a record with two thirds of the words is a paraphrase in one
and a different scheme in the other. The 50% cuts have a slightly lower mean loss (0.193 and 0.196 against 0.198).
They lost because an inflated reply raises the reference and removes honest members, and because a missed member
is invisible, while a related scheme is recognized from its excerpt.

## What else was tried

These used throwaway scripts on earlier versions of the data, so compare within a line only.

- **Learned models.** Boosted trees over 27 features looked excellent on the held-out split: 93/92 on patterns, and
  no composite near miss. They had memorized the corpus families. With each family left out of training, log loss
  was 0.48 for the trees, 0.51 for a linear model of all features and 0.33 for coverage alone. That is why the rule
  has four features. The held-out split was read for this comparison and twice at the end; no constant was fitted to it.
- **Runs of question terms** made narratives work: R-precision rose from 0.77 to 0.95 on schemes and from 0.60 to
  0.76 among complaints, against BM25 over the whole narrative.
- **Contiguous gaps.** The guess was that another scheme lacks a whole clause while a paraphrase lacks scattered
  words. Composite precision went from 23 to 24.
- **Cohesion of the candidates** as a switch for a relative cut: composites 22 to 43 precision, schemes 90 to 85 recall.
- **Rival passages**, dropping a passage when two silos hold a disjoint part of the question: composites 32 to 74
  precision, near misses 99% to 19%, schemes 86 to 81 recall. It is the most promising, but "check washing or SIM
  swaps" would lose every match, and one dishonest silo could be the second rival.
- **Length.** Without the length term, 22% of unanswerable questions matched among complaints; with it, 6%.
- **Dense sentences.** At 120 silos of 10,000 documents, 11 of 480 narratives missed a member of a ring too small to
  corroborate. Letting weights shrink less with corpus size left 2, and tripled false members (2,028 to 6,249).
  Accepting any sentence of weight 2.4 left none, but 27% of long unrelated narratives matched. Also requiring
  evidence 0.75 and 14% of the question left neither. Runs of 14 terms then cut false members from 2,677 to 1,692,
  and lowered narrative precision among complaints by 3 to 13 points.
- A refit after that change gave (1.31, 0.67, 0.59, -0.68; 0.71) for the shipped (1.24, 0.6, 0.64, -0.58; 0.71),
  with nearly the same figures. The shipped values stayed, because they had been checked at the larger size.

## Abstention against nDCG

On SciFact's topical silos, cutting at 50%, 70% and 85% of the best score took nDCG from 0.683 to 0.678, 0.655 and
0.614. A threshold loose enough to keep 0.673 of 0.689 still matched 19% of off-topic questions among complaints.
No single threshold meets both targets, so the kind of question decides: a request for fraud records abstains,
while a claim, a keyword list or a general question also gets partial matches, labelled as such.

For XQuAD, thresholds of 0.9, 0.8, 0.7 and 0.6 put the answer in the first three excerpts for 87.6%, 89.3%, 90.7%
and 91.2% of questions, and matched 2%, 3%, 20% and 35% of the same questions among complaints. We chose 0.65.
