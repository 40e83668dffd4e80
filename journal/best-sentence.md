# Searching for a pattern's best sentence

## Problem

A silo releases three passages by BM25, which prefers short ones. Three notes of the one word `Washing.` hid a long record with `check washing` from the question
`online mobile check washing`. [An intersection for each omitted word](bug-short-passages-hide-partial-record.md) found a record that lacks one word, but not two, and gave up after 256
passages with the words in separate sentences. A notice was rejected, because it would be on almost every answer and find nobody.

## Decision

The silo searches for the sentence whose terms have the greatest total weight, and adds its passage to the first page. The weight of a passage's terms bounds that of
its sentences. So the ranking's own scan, with saturations that ignore length and frequency, finds the few passages that must be decoded. This replaces the intersections.
It is exact up to a subject's work limit, which allows about 10,000 passages of 70 terms in a small silo.

The filter of adjacent pairs was not used. It passes most long passages, and those are the ones with scattered words.

## Which result it displaces

Without cues, the last, unless that has the page's best sentence. With cues, the later results are ranked by those, and the choice matters.
These are the listed holders in percent, from `benchmarks.quality.pattern_sizes` at 12 x 1,000, 120 x 1,000 and 12 x 120,000 passages:

| With cues, it displaces | `g.json` | `unseen/patterns.json` |
|---|---|---|
| 0.4.0 | 84, 59, 59 | 90, 52, 52 |
| The last result | 82, 59, 56 | 90, 51, 51 |
| The first result | 84, 59, 59 | 90, 49, 54 |
| The first if the sentence outweighs all of it, or else the last if the sentence lacks only one word | 84, 59, 59 | 90, 52, 52 |

The last was chosen. It loses nothing there, and gains nothing: those sets' records use other words than their questions.
