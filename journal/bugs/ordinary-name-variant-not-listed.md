# A plural, a nickname or a shortened street was not even a possible match

**Found by:** a model-written test of 0.5.0

**How it showed:** `Supply` missed `Supplies`, `Terrence` missed `Terry`, and `Peachtree Industrial Blvd` missed `Peachtree Ind. Blvd`.

**Cause:** A plural had to end in a plain `s`. The table of nicknames has few spellings of each name. Any differing word of a street ruled it out.

**Fix:** The 600 most frequent plurals in `-ies` are linked to their singulars. A given name without nicknames takes those of its other spellings, as possible matches. A street drops titles, initials and `Jr`, and knows six more abbreviations. One with an unknown abbreviation rules out no street with the same first word.

**Failed attempt:** All 1,315 plurals exceed the table's 4,096 lists.

**Cost:** No benchmark of names lost recall or precision.

**Test:** `tests/answering/test_grades.py`
