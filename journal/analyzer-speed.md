# Analyzer speed

This entry describes the analyzer of `28f1b5c`. [Its replacement](analyzer.md) has its own entry.

## Problem

Import must reach 10,000 documents/s on a core, which leaves the analyzer about 55 µs for 100 words.
Tokenizing, classifying and hashing one new word in Python costs about 10 µs. The enclave shares the
tokenizer and does not load numba.

## Design

Text is cut at whitespace with numpy. Each distinct chunk is analyzed once into flags and terms.
Sentence boundaries, spaced identifiers, masking candidates and filing triggers are array operations
on the flags, so regular expressions run only on the spans that they select.

## Steps

CPU µs per generated 100-word document, 1,250 per call, one core. Three alternating runs on a
32-core machine with a load average of 70 to 125, so trust the ratios. "Warm" is after 45,000 documents.

| Version | First 5,000 documents | Warm |
|---|---|---|
| A dictionary of 80,000 chunks (`eecbe6c`) | 360, 355, 388 | 277, 346, 309 |
| 500,000 chunks, long numbers not cached (`62037d6`) | 355, 304, 309 | 148, 161, 107 |
| A numpy hash table (one run, load average 30) | 291 | about 63 |
| The same, with direct paths for a new plain word or number | 182, 175, 227 | 40, 36, 38 |

The first cache was smaller than the vocabulary, and missed 21 times per document. We guessed that
a larger dictionary would be enough. It was not: the profile then showed about 60 µs per document in
the function that looks chunks up, and 20 µs in joining the records, which we attribute to cache
misses on scattered objects. The table holds key, flags and term in one 32-byte row, and creates no
Python object on a hit.

One process that analyzed these corpora in turn, new vocabulary included, took per 100 words: 50 µs
on 30,000 generated notes, 52 µs on CFPB complaints, 57 µs on robocall transcripts and 75 µs on the
peers' 10,000 documents. An earlier run gave 74, 53, 45 and 71.

## Planning

The goal of 60 µs is met only for questions of ordinary words. CPU µs in the same three runs:

| Question | Runs |
|---|---|
| 11 common words | 68, 46, 38 |
| A pattern of 16 words | 99, 70, 54 (131, 87, 124 before skipping the search for names when none is possible) |
| An identifier or a name | 149, 142, 92 |
| The peers' four terms | 145, 128, 113 |
| A narrative of 100 words | 904, 692, 817 |
| 2,000 words of CFPB complaints | 29,000, 20,000, 34,000 |

The profile is flat: tokenizing is 14%, and the rest is many small Python calls.

## Worst cases

Sixty repetitive inputs (`1.1.1.`, `a@a@`, `SAR SAR`) were timed at two sizes. One was quadratic:
Unicode normalization of alternating combining marks took 1.1 s for one question, so runs of marks
are now cut at 30. Counting words by whitespace let one question hold 20,000 tokens and cost 300 ms,
so the limit now counts alphanumeric runs. The costliest document, spaced single digits, is linear
at about 7 ms per KB.

## Second round: planning

`python -m benchmarks.planning` (at `28f1b5c`), three alternating runs on one core at a load average of about 60.
The goals were 40 µs for four to eight words and 25 ms for the costliest question.

| Question | Before | After | Change |
|---|---|---|---|
| The peers' four terms, µs | 196, 181, 200 | 10, 16, 17 | Direct path |
| Seven ordinary words, µs | 44, 35, 52 | 15, 17, 10 | Direct path |
| The workload's topics, µs | 63, 62, 70 | 24, 29, 17 | Direct path |
| One account number, µs | 93, 97, 102 | 63, 95, 57 | No search for groups and dates beside unbroken digits |
| The workload's identifiers, µs | 157, 150, 163 | 178, 177, 132 | None |
| The workload's patterns, µs | 105, 91, 102 | 107, 109, 79 | None |
| 1,500 companies, ms | 116, 101, 219 | 13, 44, 30 | Refusal at 129 identifiers; one quadratic scan removed |
| 3,000 groups of four digits, ms | 104, 81, 78 | 13, 15, 15 | The same refusal, before labels are masked |
| 3,000 unlisted words, ms | 63, 64, 96 | 28, 33, 30 | No narrative parse without function words; no search for one rare word |
| 3,000 short codes, ms | 147, 141, 216 | 90, 119, 102 | No narrative parse |

The direct path makes one cached lookup per word, and applies when no word can start a mention. A
test compares it with the general path on 20,000 random questions. Questions with an identifier or
an unlisted word miss the goal: they make 230 to 350 Python calls, with no dominant one.

The other 21 costly shapes take 1 to 76 ms, so 25 ms is missed too. Refusing more than 400 codes of
any kind cut the last row to 40 ms. It was reverted, because a pasted table is a valid question.

## Second round: import on four cores

We expected a serial stage. The silo's serial work (validate, plan, commit) is 4 µs a document and
the client's 6, which allows 160,000 documents/s. The losses were elsewhere. One CPU was reserved
and often idle, and each worker paid about 2 s to learn the vocabulary, after 0.7 s of module imports.

Documents/s per core for 300,000 documents through the command line, in alternating runs. Other
jobs shared the four CPUs, and their CPU seconds are in parentheses.

| Version | Runs |
|---|---|
| Three workers | 6,500 (10), 8,100 (1), 8,300 (6) |
| Four workers | 7,400 (2), 8,500 (3), 9,500 (5) |
| Also new words hashed in batches, and direct paths for amounts and capitalized words | 5,300 (25), 10,200 (5), 11,300 (1) |

A worker's first 10,000 documents took 121 µs each, from 190 to 210. One run on one core gave 14,700/s.
Disabling garbage collection or glibc's trimming in a worker gained nothing measurable.
