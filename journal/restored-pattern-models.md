# Restoring the pattern models of 0.5.0

`62/71` is recall / precision of members as matches, in percent, from single runs in process with word vectors. Labels are model-labelled.

## Problem

The [refit for precision](pattern-precision.md) aimed at 78% precision for schemes in other words. It was chosen on `j`, `g` and `unseen`, and compared only with 0.4.0.
On the blind set that followed it, 0.5.0 has 62/71 and the refit 58/64, so the refit gained nothing on the only data that had not guided it.

## Options

Each row regrades the same stored replies, except the first.

| At 120 x 1,000 | Blind | `j` | `unseen` | `named` | Short labels |
|---|---|---|---|---|---|
| 0.5.0 | 62/71 | 75/74 | 78/89 | 75/54 | 57/98 |
| The refit | 58/64 | 66/86 | 74/98 | 62/73 | 27/99 |
| The models of 0.5.0, with the refit's stricter rule for exact phrases | 63/75 | 72/80 | 80/90 | 62/71 | |
| **The models and that rule of 0.5.0** | 63/72 | 72/71 | 80/89 | 75/53 | 57/97 |

The third row trades notes that name their scheme for complaints on the topic, so it is worse than 0.5.0 in one figure. No new fit was tried: each is as far from 0.5.0 as two seeds are from each other.

| The refit's other changes | Decision |
|---|---|
| 6 of 10 consecutive terms list a narrative's holder | Removed. It made up for the refit, and lowers the listed precision of `workload` from 84 to 56. Without it, the restored models miss no holder of 6,000 generated narratives, with or without word vectors. |
| No cues if the unexplained words weigh over 24 | Kept only for several typologies. It cost the narratives of `complaints` 4.6 points of recall. In the tuning halves, 20 of the 21 composites that it changed had several typologies, and 3 of the 10 narratives. |
| The second tag by cues, the tag table, and no listing without a word or cue | Kept |

With the narrowed rule, those narratives have their recall again, and 8 of 96 absent composites have a match, against 18. The loss of the narratives was first seen in the held-out halves.

The committed models are older than some masks and than the second tag's score, so `fit` writes similar models, and not these.

## Result

A figure *differs* if 95% of a paired bootstrap over the questions has one sign, which some of so many figures do by chance. `keywords` ran only with 12 silos, since both versions took over five minutes with 120.

| Against 0.5.0 | Lower | Equal | Higher | Lower, and differs | Higher, and differs |
|---|---|---|---|---|---|
| 120 silos, word vectors | 54 | 549 | 85 | 9 | 9 |
| 12 silos, no word vectors | 49 | 563 | 81 | 6 | 8 |

No loss that differs exceeds 3 points. The largest are absent schemes that list a member (84.7% to 87.5%) and the listed precision of `schemes` (76.8 to 74.4), both without word vectors.
The largest other loss of a headline figure is the recall of `reworded`, from 86 to 83, whose right answers rose from 85% to 90%. It and the listed precision of `composites`, 23.6 to 22.2, pay for the rule on unexplained words.
`benchmarks.comparison.question_sets` loses none of 1,123 holders, and gains 4.

## Tests that the models were fitted to

`anchors.py` has the texts of eight tests. `test_held_out_patterns.py` has three new cases of each shape, written before any run, and all were kept.
The restored models fail 10 of its 66 tests, and the refit 11. Both fail all three cases of ordinary business that repeats the question's words, so that anchor taught nothing general.

## Attempts that failed

**A record with another word in place of the pattern's** is a full match. We lowered a passage that lacks one word:

| Only if | `complaints` | `variants` | `reworded` | `robocalls` |
|---|---|---|---|---|
| Never | 90/98 | 99/95 | 83/97 | 85/91 |
| Always | 71/98 | 48/96 | 71/96 | 71/91 |
| One or two other words stand between its neighbours | 86/98 | 82/97 | 80/97 | 82/91 |
| That, and three passages hold the asked word | 86/98 | 99/98 | 81/97 | 82/91 |
| That, and no word of the passage is related to it | 86/98 | 82/97 | 81/97 | 82/91 |

The fourth row halves the wrong matches of `variants`. But real descriptions lose 4 points and gain no precision, since their holders use a synonym in that place.

**Records that only 0.4.0 listed** have several cues, and a low tag score. We listed every passage with enough words and cues:

| Words and cues | `g`: listed holders; wrong members of 120 | `unseen` |
|---|---|---|
| The model alone | 87%; 1.7 | 92%; 1.8 |
| 5 | 87%; 4.2 | 92%; 6.6 |
| 4 | 88%; 12 | 92%; 16 |
| 3 | 93%; 35 | 95%; 39 |

**A field's value before an empty box** is a possible match, because normalization joins a lone box to the line above. We kept that line break after `Label: value`.
Of 96 generated forms, 24 more true values matched, and so did 24 unticked options. `Type: Check washing`, `[ ]`, `Kiting`, `[x]` starts with the same two lines as a value before a list of leading boxes.

**XQuAD's first excerpt** answers 195 of 258 questions, and the target is 220. For 31 of the other 63, the answer is an unlabelled number or other text that disclosure hides in every passage.
Any excerpt rule would have to win 25 of the remaining 32, and showing those numbers [quotes 47 of 50 secrets](default-deny.md#a-blind-test).
