# Code words and short codes

This entry describes the analyzer of `28f1b5c`, and its experiments run at that commit. [Its replacement](analyzer.md) has its own entry.

## Problem

`experiments/code_words/set1.toml` was written without reading the analyzer, which lost 9% of
the holders of an invented word: in `tuojltmz wire transfer` the two common words outweighed the
only one that mattered, and `documents containing rijqgydz` matched five members on `documents`.

## Method

Each set is planted in about 2,500 complaints and robocall transcripts, in 8 silos of 250 or more
documents and 4 of two to five. It has 1,300 to 2,000 model-labelled questions. Set 2 was written
after reading the rules and before any fix, and set 3 after the fixes, so set 3 is fresh but not
blind. Runs used a local cluster, except the "before" runs of sets 2 and 3, which were in process.

## Results

Each cell is before / after. **Bold** is the code's first sight of that set.

| Holders found, % | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| Identifiers | **96.1** / 98.8 | **91.6** / 99.2 | 99.1 / **100** |
| Two to five in a question | **96.8** / 99.4 | **87.7** / 100 | 95.9 / **99.5** |
| Code words | **90.8** / 100 | **89.9** / 100 | 82.1 / **100** |
| People | **98.2** / 100 | **96.3** / 100 | 100 / **100** |
| Companies | **99.0** / 100 | **94.5** / 100 | 100 / **100** |

| Questions with a false match | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| One character off | **1** / 1 of 294 | **4** / 0 of 198 | 2 / **0** of 124 |
| Absent code word | **8** / 0 of 98 | **11** / 0 of 112 | 3 / **0** of 84 |
| Unknown person | **2** / 0 of 216 | **4** / 0 of 216 | 3 / **3** of 168, then 0 |
| Unknown company | **0** / 0 of 80 | **8** / 2 of 80 | 1 / **1** of 64, then 0 |
| Off topic | **1** / 1 of 16 | **2** / 2 of 16 | 1 / **1** of 10 |

At 120 silos, XQuAD and held-out SciFact are unchanged, and SciFact's tuning half loses 0.003 of its
ratio. Planning the workload's mix takes 469,000 instructions a question, from 439,000 (Cachegrind).
Analyzing a complaint takes 0.6% more. Skipping the search for letter codes behind one regular
expression gained nothing, and was reverted.

## One word that is in no list

| Option | Outcome |
|---|---|
| It only ranks | 82% to 91% of holders found. |
| It restricts | 98% to 99% found, but `earthquake charity fraud` was restricted to `earthquake`, which hides the pattern. |
| It is an optional identifier, and still ranks | Chosen. Holders are named and so are pattern matches. A silo searches such a plan twice. |

An unpronounceable word restricts a short question. That test alone is not enough: it selects 56%,
72% and 84% of random strings of 6, 8 and 12 letters.

## Disclosure

A routing number's checksum does not justify unmasking it, because a few percent of SSNs pass too.
It must also follow a payment word or have a field of zeros. `Sent SAR to` is kept only before a
listed private recipient, because `sent SAR to his manager` must be dropped.

## Left

- `Will Banks` matched `banks will` in 12 of set 1's questions, until [staff-phrasings.md](staff-phrasings.md).
- A code of four characters or an amount only ranks in a wordy question.
- A spaced code that ends in a word is not always joined (`aq71 dot`).
- A lower-case company of ordinary words only ranks, unless it has a word such as `summit`.
- `What is the speed of light?` and similar short trivia can match a complaint.
- 2 of 750 UUIDs had a part masked as an EIN.
