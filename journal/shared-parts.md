# Deciding from the agreement among passages

[A monotone model](monotone-matching.md) replaced this rule, because it let one silo displace a match. Commit 5257311
has the rule and `experiments/match_rules.py`.

The fixed thresholds of [the first rule](match-decision.md) had 18-33% precision when other schemes shared a part
with the question, and 57-72% recall on reworded narratives. The ranking was not at fault. With the best threshold
for each question, the same evidence gave 99/99 on composite descriptions and 94/93 on reworded narratives. So the
threshold has to follow from what the other silos released.

Figures are recall/precision in percent on the tuning split, in one process, pooled over 3 to 120 silos and several
corpus sizes. `experiments/match_rules.py` runs the rules on a smaller pool, so its figures differ.

## The rule

1. **Evidence** is still a property of one passage, and now includes the weight of its best sentence.
2. **Feedback.** Once two silos are confident, a weaker passage gains from terms that most confident matches hold and
   few other passages do. If "bail" occurs five times and two are confident matches, the other three probably match.
3. **Reference.** A match below 72% of the second-best silo's evidence is dropped, unless it holds such a term.
4. **Parts.** Paraphrases share a core of terms, whereas a composite's parts also occur without each other. If
   silos' best passages are disjoint, a match needs 72% of the question's weight (55% for a narrative), and 96% (70%)
   if it lacks a part that two silos hold.
5. **Reporting words** ("posing", "offered", "told", "victim") have 0.37 of their weight, since each writer picks others.

Each row changes one thing in the shipped rule. The last column is a simulation of 120 silos of 2M generated
documents: four real 2M indexes supply the statistics and the replies of silos outside the ring. For the first rule
it gave 35% precision, and a run on 120 machines gave 34%.

| Rule | Schemes | Their narratives | Robocalls | Composites | Reworded composites | Recombined parts matched | 2M patterns |
|---|---|---|---|---|---|---|---|
| The first rule | 87/97 | 67/89 | 86/96 | 100/32 | 100/24 | 100% | 100/35 |
| **Shipped** | 96/98 | 78/97 | 90/84 | 99/70 | 93/85 | 52% | 100/84 |
| No feedback | 70/100 | 52/99 | 75/100 | 99/80 | 92/91 | 52% | 100/93 |
| No reference | 97/98 | 79/97 | 92/84 | 99/69 | 93/80 | 52% | 100/35 |
| No part rule | 97/98 | 81/94 | 90/84 | 100/29 | 100/22 | 98% | 100/84 |
| No test for a missing part | 96/98 | 80/96 | 90/84 | 99/66 | 94/80 | 67% | 100/84 |
| Part rule without the disjointness test | 40/98 | 50/97 | 74/92 | 99/93 | 90/93 | 46% | 100/84 |
| No reporting words | 91/98 | 78/94 | 90/82 | 99/68 | 88/87 | 52% | 100/84 |
| Instead of parts, 50% of the second silo's coverage | 74/99 | 70/96 | 86/95 | 100/49 | 100/39 | 98% | 100/84 |
| The same with 80% | 42/98 | 40/98 | 69/100 | 98/80 | 82/71 | 98% | 100/84 |
| The same with 80% of the best silo's | 40/100 | 38/98 | 69/100 | 98/94 | 76/90 | 98% | 100/100 |

## What it costs

- Narratives of a scheme with shared parts lose recall: 100/28 became 87/63 on composites, and 92/18 became 58/36 on
  variants among complaints. Their template words are as rare as their parts, so the wording counts as a part.
- The first rule never compared passages, so no passage could remove a match. Now a dishonest silo can be the second
  of the two silos that a condition needs. The best silo as the reference had a lower loss than the second best
  (0.103 against 0.106), as did requiring terms that only one match holds (0.124 against 0.131). Both let one silo
  act alone, so both lost. Counting weak samples among the two holders recovered the second gain.
- A list such as "SIM swaps or check washing" has disjoint matches by design, so "or", "also" and a short "and" turn
  the part rule off. A long list joined only by "and" or commas is read as one scheme.
- Compose time first rose by about a fifth. Scoring only a group's real term columns, and expanding sentence bitmaps
  from a table, recovered it (not measured separately). The best of seven runs in each of four alternations, in µs
  per query of the default mix at 120 silos of 1,000 documents: batches of 16 took 282-461 before and 225-325 after,
  and single queries 343-587 before and 373-492 after.

## What failed

- **A product of two logistic models** over 105 features, chosen greedily, found the useful signals but was a poor
  rule: with ten more features it had 77/99 on schemes, 90/87 on composites and 98% recall on workload narratives.
- **Overlapping samples as evidence of parts** (AB against BC) left composites at 99/70 and took schemes to 71-85% recall.
- **A stronger length penalty.** The fit preferred -0.9 to -1.2, with 5-7% of unplanted schemes matched among
  complaints instead of 9%. Planted records are shorter than the complaints, which a bank's need not be, so it is -0.73.
- **Penalties for unanswerable questions.** Subtracting 0.7 times the share of unknown terms moved unplanted matches
  among complaints from 8.8% to 8.4%. A threshold 0.2 higher gave 6.5% and a much higher loss. Many of the rest are
  complaints that do hold "roofing contractor" or "merchant refund".
- **Feedback from one confident silo** gained 0.5 points of narrative recall and 3 on robocalls, but would let one
  silo name others.
- **The refit** (`benchmarks.quality.calibrate`) had loss 0.122, 100/100 at 2M, and 88% recall on robocalls. The shipped
  constants lie between it and the previous fit, with loss 0.130, to keep more recall.

About 21% of reworded narrative members are still missed. Over half of those are in questions with fewer than two
confident silos, and most of the rest share few words with the question.

## Facts and SciFact

A fact question now abstains on its best passage (0.63), and then cites others down to 0.35. XQuAD's first three
excerpts went from 90.7% to 90.4%, and trivia matches from 16.7% to 2.8%. A threshold of 0.8 gives 87.0% and 0.6%,
so the two targets still conflict.

A search now adds a prior for silos in which the question's terms are frequent. On five topical partitions, weights
of 0.2 and 0.4 each gained 0.004 to 0.008 nDCG, and lost 0.003 on random silos; we use 0.25. Changes to k1, b, the
IDF exponent and query term counts gained at most 0.003. Silos keep squared IDF, which [cost nothing](rescoring.md).

The prior's gain did not replicate. On the held-out claims the ratio to central BM25 went from 0.974 to 0.977 on
the benchmark's clustering, from 0.971 to 0.964 on the scikit-learn clustering that it replaced, and from 0.993 to
0.990 on random silos. The five tuning partitions shared one set of claims, so they were not five confirmations.
The prior stays only because no constant is chosen on held-out data; it needs a third set of claims.
