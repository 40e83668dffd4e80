# The precision of patterns

Notes are model-written and labels model-labelled. `58/64` is recall / precision of members as matches, in percent, with word vectors. Figures are single runs unless stated.

The models of this round, its rule for exact phrases and its rule for narratives were [withdrawn](restored-pattern-models.md).

## Problem

The second blind set, now `j`, had 75/74 at 120 x 1,000, against a target of 50/78. Close descriptions, `composites` and off-topic questions were worse than in 0.4.0.
Compact cells left listed members without an excerpt, and `fit` did not write the committed models.

## Result

The third blind set was written without sight of the code, and run once after the last fit. Its errors were read afterwards, and no parameter changed.

| | 12 x 1,000 | 120 x 1,000 | The same: listed | First ten | 12 x 120,000 | The same: released | Bank notes alone |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 44/62 | 36/43 | 52/20 | | 30/34 | 53 | 38/59 |
| Now | 66/90 | 58/**64** | 78/36 | 75 | 46/56 | **78** | 56/87 |
| Target | | 50/78 | | 75 | | 80 | 1.3 times the recall |

**Precision misses by 14 points, although `j` has 66/86.** One question, about a car dealer's invented options, reaches no typology and has 27 of the 39 wrong matches. All but one are complaints about car loans.
The other 39 questions have about 85%. Every question of `j`, `g` and `unseen` has cues, so they could not show this, and the margin applies only to the model with cues.
The next fit needs descriptions outside the glossary among complaints on their subject. The best threshold in hindsight has 50/78.

Among bank notes alone, recall is 1.5 times 0.4.0's, at a precision that is 28 points higher.

## Changes

| Cause | Change | Its own effect |
|---|---|---|
| A three-part scheme had the tags of its parts, and any one sufficed | No cues if the unexplained words weigh over 24, divided by the number of typologies | Without the division, `composites` went from 96.3/96.8 to 95.9/99.6, and its absent combinations with a match from 18 to 8 of 96. With it, 1 of 506 typology questions loses its cues. |
| 19 of `j`'s 32 wrong matches came from the rule for exact phrases | The name must be 0.4 of its sentence, not 0.2, unless the passage has a probable tag or is too short for one | The share alone: 75/74 to 75/84 |
| 14 hidden units underfit | 24, and less weight decay | One seed: off-topic matches 9 to 3, `variants` 99/95 to 98/99 |
| The operating point | A wrong match costs four times as much, and distillation subtracts 0.9 from the log odds | See below |
| A record's first tag suppressed its second, and only a tag retrieves by cues | Cues count in selecting the second tag, which has a floor | Not measured apart from the new table |

**The second row is a trade, and most of its gain is nominal.** Those 19 are mostly complaints on the topic, which the benchmark counts as wrong.
`data/patterns/named.json` has 48 notes that name their scheme. Their recall as matches fell from 75 to 56 with the share alone, and is 62 with the two exceptions. Without the rule it is 27.

The margin was chosen on `j`, `g` and `unseen`, to which nothing is fitted. That is a held-out validation, not a cross-validation. Means of three networks:

| Margin | `j` | `g` | Close descriptions | Short labels |
|---|---|---|---|---|
| 0 | 70/82 | 71/93 | 90.9/97.8 | 48/96 |
| 0.5 | 69/85 | 68/97 | 89.8/98.4 | 41/97 |
| 1 | 68/87 | 67/97 | 88.2/98.9 | 35/99 |
| 1.5 | 61/88 | 58/96 | 86.2/99.0 | 30/100 |

Distillation lost about 2 points of precision, so the margin is 0.9. About 40 settings were tried with the held-out halves visible.

## Against 0.4.0

Three seeds of the planted rings. The first is the benchmark's.

| | 0.4.0 | Now |
|---|---|---|
| Close descriptions | 92.8/97.2, 82.7/95.9, 88.1/97.2 | **88.7**/98.0, 84.7/97.7, 90.1/97.6 |
| `composites` | 96.4/99.6, 96.5/95.6, 99.1/93.4 | 96.6/99.8, 99.4/99.5, **96.5**/97.6 |
| Their absent combinations with a match, of 96 | 14, 12, 20 | 4, 3, 4 |
| `variants` | 98.9/92.8, 99.9/83.7, 100/87.4 | 98.8/95.6, 100/86.8, 99.3/90.7 |
| Off-topic questions with a match; with a listed member, of 1,266 | 5; 45 | 2; 37 |
| Short labels: matches; listed | 56/95; 85/74 | **27**/99; 83/82 |
| Plausible absent schemes with a match | 7% | **12%** |

Close descriptions have the same mean recall, and lose 4 points on the benchmark's seed. Short labels pay most for the margin. `reworded` fell from 86/94 before this round to 81/96, and `robocalls` has 87/78 for 85/82.

`benchmarks.comparison.question_sets` loses 7 of 1,115 holders and gains 16. Three are not released, of which two are behind tagged routine notes. Four are released with a few common words, and not listed.

## What failed

- **Costs do not separate close descriptions from hard negatives.** Both hold the question's words. A miss that cost 4 to 9 times as much gained at most 3 points.
- **Letting the model without cues also decide** gained 3 points on close descriptions, and lowered `j`'s precision from 83 to 48.
- **Never matching a cleared passage** gained 1 point of precision on `j`, and cost close descriptions 3.
- **The refit lost holders of narratives.** Without word vectors, 56 of 7,500 generated narratives missed one, against none before. No evaluated set showed it; a fault benchmark's single wrong answer led to it.
  A passage with 6 of 10 consecutive terms, one of them a name, is now listed: 0 of 6,000, against 26. That lists 50% more members for those narratives, whose rings share templates, and changes real ones by 0.1 point.
  With 4 of 7 it listed twice as many, and 5 of 8 still missed one. The rule came after the blind run, and applies only to patterns of over 16 terms, of which that set has none.
- **The fit is chaotic.** A change to the masks of 3 of 60,766 complaints moved short labels from 34 to 27. The committed models are the output of the whole command.

## Compact cells

Only the enclave knows which passage it lists, and a compact cell quoted the first. Simulated on stored replies, listed members without an excerpt:

| The silo quotes | `j`, 120 x 1,000 | `j`, 12 x 120,000 | `complaints` | `variants` | Listed members whose text is shared |
|---|---|---|---|---|---|
| The first passage | 7% | 32% | 5% | 8% | None |
| The one with the most evidence | 0.4% | 7% | 2% | 20% | None |
| Those with half of its evidence | 0 | 0 | 0 | 5% | 18 to 68% |
| All | 0 | 0 | 0 | 0 | 65 to 77% |

The silo uses the third row, and the fourth for a narrative. With real compact replies, 0 of 20,342 listed members lack an excerpt, in those four sets and `robocalls`. That is measured, and no guarantee.
A shared excerpt has about 80 to 125 characters. A larger cell was not built, since every silo would send it for every pattern.

An excerpt without a word of the question had two causes. The enclave listed a tagged passage that held only related words, and the cut's anchor was found by spelling, which missed synonyms.
Estimating the anchor from the token's index failed, because a sentence's extra terms follow its words. The kernel now verifies the anchor by its term.
Of 22,353 compact excerpts for the load generator's questions, none with a term lacks it.

## Cost

CPU µs in `python -m benchmarks.quality.cost DATA`: 120 silos of 80 complaints, three alternating runs on one core of a busy machine. The compact runs used another core.

| | 0.4.0 | Now | Now, compact |
|---|---|---|---|
| A silo, for a description | 63, 60, 46 | 27, 26, 27 | 32, 33, 33 |
| A silo, for a narrative | 100, 93, 83 | 55, 45, 54 | 67, 64, 62 |
| The enclave, for a description: best of five | 505, 595, 443 | 637, 536, 565 | |
| Tagging, for a passage | | 8.2, 6.2, 5.7 | |

Tagging is part of indexing, so no import waits for a later step.

## Other figures

Measured only before this round: `paraphrased` 57/95, `retellings` 82/97 and `intents` 48/67. Now, the main job's patterns in emulated silos of 3.4M documents have 99.8/99.9, and its absent patterns no match.
