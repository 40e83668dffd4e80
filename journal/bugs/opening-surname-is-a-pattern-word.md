# A surname that opened a question was only a pattern word

**Found by:** a model-written test of 0.5.0

**How it showed:** `Fields moved to Ohio` searched no name, and had no notice.

**Cause:** To keep `Cash deposited in many states` a pattern, an opening word was no name if any entry of the glossary had it. That holds for 24 surnames.

**Fix:** One entry must have both the word and a later word of the question. Otherwise the name and the pattern are both searched.

| Rule | Names searched, of 168 | Descriptions read as names, of 30 |
|---|---|---|
| Before | 0 | 2 |
| **An entry has the word and one other** | 127 | 8 |
| The word and two others, or the pattern's own typology has it | 153 | 14 |
| No rule | 154 | 24 |

On questions written after that choice, it searches 81 of 140 names, from 14, and reads 2 of 15 descriptions as names, from 1. All are model-written.

**Cost:** A description that is read as a name lists its pattern's holders only as possible matches, or searches the name alone with a notice. Of 50 further descriptions that open with such a word, 8 are read as names, against 1 before (`Cash mailed in a shoebox`). `Price wired to Dubai` is still a pattern, since its words describe trade-based laundering.

**Test:** `tests/query/test_patterns.py`, `tests/answering/test_grades.py`
