# An accused customer's name was not searched

**Found by:** an independent, model-written test of questions.

**How it showed:** `Our customer Devon Pike deposited counterfeit checks into account N. Has anyone seen him?` sent only the account. `... is kiting checks. Any hits?` sent no subject. The name was listed as not searched.

**Cause:** A withheld name was selected only if the question had no other subject, and never by a request without a reference.

**Fix:** If no name is sent, a pronoun of the accused customer's gender selects that customer. A bare request does so only after a plain accusation, such as `is a mule`.

**Cost:** A victim who `deposited` a check, in a text that names no other person and no harm, is sent for `him` or `her`, as without the account.

**Test:** `tests/query/test_accused_customers.py`.
