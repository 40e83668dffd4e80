# Analyzer speed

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
