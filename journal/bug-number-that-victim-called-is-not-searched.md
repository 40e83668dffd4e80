# The number that a victim called was not searched

**Found by:** an independent, model-written test of questions.

**How it showed:** `She called 415-555-0134 and reached a fake help desk` listed the number as the customer's.

**Cause:** `called` was read as a label, as in `a man called Devon`.

**Fix:** After a customer or a pronoun, it is no label of an identifier.

**Test:** `tests/query/test_possessors.py`.
