# Synonyms and irregular forms

Stemming does not join "stolen" with "theft", or "car" with "vehicle", and many missed records differed from their
question in such words. We added about 90 model-written groups, which are now in `member/text/lexicon.py`. These figures are recall/precision in
percent on the tuning split, with [the previous match rule](shared-parts.md) and no other change.

| | Description | Narrative | Label | In other words | Unplanted schemes matched |
|---|---|---|---|---|---|
| Among routine notes | 91/98 | 77/98 | 84/98 | 33/100 | 6.4% |
| With synonyms | 94/98 | 81/97 | 92/98 | 39/99 | 6.4% |
| Among complaints | 93/98 | 71/99 | 87/85 | 24/99 | 7.6% |
| With synonyms | 95/97 | 72/98 | 92/85 | 35/97 | 10.1% |

The table was written after reading the tuning schemes, so the gain is optimistic.

The measurement replaced each word's term by its group's. The product cannot, because "Apex Auto LLC" would then match
"Apex Car LLC". It indexes the group as an auxiliary term, which adds 2.7% to the terms of generated documents.
Expanding the question instead needs no new index, but would push many plans from 16 columns to 64. It was not measured.
