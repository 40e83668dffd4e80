# An offender's account after a second `her` was not searched

**Found by:** an independent, model-written test of questions.

**How it showed:** `The seller asked her to send the money to her account X` listed X as the customer's. 0.3.0 sent it.

**Cause:** Once the first `her` was an object, every `her` meant the customer.

**Fix:** The destination of a payment or call that a party asks for has no possessor. `move the money to her savings account` stays the customer's.

**Test:** `tests/query/test_possessors.py`.
