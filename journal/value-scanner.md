# One scanner of values and labels

## Problem

In `5182248`, masking and indexing each read numbers, dates, dictation and labels with their own expressions and lists. Where they
disagreed, an SSN was released, or an account was masked and then found by nothing. The expressions were also slow: every silo spent
175 µs on each identifier of a query.

One compiled scanner solves both. But the command line masks and parses questions too, and importing numba takes longer than the rest
of `ask`. [Earlier](import-cost.md) we had concluded that compiling meant writing each rule twice.

## Options

All figures are from a busy, shared machine.

| Option | Cost in a process that asks | Outcome |
|---|---|---|
| Python expressions (`5182248`) | Imports and first parse: 0.19 to 0.28 s, 37 MB | Too slow, and no kernel can call it |
| PCRE2 with its JIT, from PyPI | Not measured | No wheel for Python 3.15, a heavy Python wrapper, and no exported symbols for a kernel |
| Ordinary numba kernels | Importing numba alone: 92 MB | Too heavy for a command |
| Always load an object file with llvmlite | Importing llvmlite alone: 0.11 to 0.23 s, 56 MB | Right for long processes |
| One source, interpreted for the first 8,000 characters and then loaded (chosen) | Imports and first parse: 0.29 to 0.40 s, 40.5 MB, with the new question parser | Loads neither numba nor llvmlite for one question |

The price is the subset of Python: integers, byte buffers and fixed structs, with hand-written matching in place of expressions. The
scanner is longer than the expressions were. Rare and irregular values (street addresses, spoken internet addresses, URL paths and
IPv6) therefore stayed in Python, which reads only where the scanner marks a candidate.

## Compilation

| Method | CPU seconds |
|---|---|
| Nested `njit` functions, which optimize each callee again in every caller | 55 |
| One `cfunc` for each function, linked once (chosen) | 27, which divide among processes; 7 for the withholding classifier |

The linked symbols also let the batch kernel call the scanner without compiling it again.

## Results

| Measure | `5182248` | `abbeeb9` |
|---|---|---|
| A part's lookup class and terms, µs | 175 for an identifier | Account 2.0, telephone 2.0, e-mail 0.43, IBAN 4.5 |
| `benchmarks.identifier_formats`, 7,106 pairs: found by a part; by a question | 98.76%; 98.48% | 99.37%; 98.99% |
| Its false matches: by a part; by a question | 8; 21 | 9; 22 |

Interpreted and compiled code could differ in overflow and indexing. A test compares them on generated texts, and they also agreed on
18,000 further ones. `benchmarks.analysis_digests` is equal on Python 3.11.2 and 3.11.7 for 9,061 texts.

Native code has no generic functions, so words and labels each had a binary search. A word now holds the count of the labels before it.

Time is linear, but masking still runs in Python for each label: 200 KB that repeats `PIN 123` takes 3.5 s.

## Abbreviated addresses and short numbers

Each of these was a silent miss in a set of investigators' questions.

| Miss | Options | Choice |
|---|---|---|
| `STONE MTN` conflicted with `Stone Mountain` | A list of abbreviations never ends. Ignoring the city confuses every `100 Main St`. | The city's term holds up to 12 letters in place of a hash, and the search accepts a subsequence. `Reno` is one of `Redondo Beach`, so the state became a field too. |
| `lives at 88 Larchmont` | A phrase of the number and the street was built and failed, because numbers such as 41800 are no word terms. A hint at every short number would run Python for each. | The scanner indexes a short number with the next word. It gives a possible match, unless the sentence has a parsed address with that number, whose fields then decide. |
| `POB 7719` | | More spellings of the box. A bare `Box` needs a city and state. |
| `ending 0957` against `#10957` | Requiring a label would miss `ck 10957` and lists | Every five-digit number, and four digits after `#` or a reference's label. A ZIP code can now match by chance, as any longer number could. |

Right answers on `unseen/questions.json` went from 87.5% to 89.2%; its errors prompted two of these. `benchmarks.identifier_formats` did not change.
