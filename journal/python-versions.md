# The same index on every supported Python

## Problem

Release 0.2.0 was tested on Python 3.11.7 alone, but the operator guide tells members to use their system's Python. On Debian 12 that is
3.11.2, where the demo crashed and index terms differed. Members run different interpreters, so the same text must give the same terms on all.

## What differed

`python -m benchmarks.analysis_digests` and the test suite were run on Debian's 3.11.2 and conda-forge's 3.15.1.

| Interpreter | Difference | Effect | Fix |
|---|---|---|---|
| 3.11.2 | `re` matches possessive groups wrongly | A crash, and other terms | No pattern has one. A test parses every pattern that the package compiles, because a search of the source misses those built from parts. |
| 3.12 and later | `sum` compensates its rounding errors | 1 of 10,000 complaints lost a sentence on 3.15 and kept it on 3.11 | `math.fsum` |
| 3.15 | `sqlite3.connect` takes its timeout only by keyword | No silo started | A keyword |
| conda-forge's build | `socket.SOMAXCONN` is 128, from old headers | The admin socket refused a burst of connections | An explicit backlog |

The first suspect for the lost sentence was the fitted model, since the two interpreters get different numpy versions. The models were
byte-identical. Their coefficients have two decimals, so a score can equal the threshold, and then the last bit decides.

Requiring 3.11.5 would have excluded the guide's own platform, and the `regex` package would add a second engine for a few patterns.
CI now runs on 3.11.2 and on no other interpreter, so it takes no longer.

## Result

Disclosed text and terms have equal digests on both interpreters for 50,000 public complaints, 50,000 generated notes and 7,028 example texts.
One difference remains: each interpreter has its own Unicode tables, so a letter that was added after Unicode 14 is a symbol on 3.11.
