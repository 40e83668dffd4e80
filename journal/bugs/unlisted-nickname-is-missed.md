# A nickname that the table lacks was not listed

**Found by:** a model-written test of 0.5.0

**How it showed:** `Jacquelyn Okonjo` missed `Jackie Okonjo`.

**Cause:** Only the public table and other spellings of its names had nicknames.

**Fix:** A name without nicknames takes those of the names that start like it, as possible matches ([options](../derived-nicknames.md)). That links 77 of 131 model-written pairs, from 59.

**Cost:** Two people's given names are linked by chance 0.6% more often.

**Test:** `tests/answering/test_grades.py`
