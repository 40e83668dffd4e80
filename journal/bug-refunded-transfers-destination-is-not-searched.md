# The destination of a refunded transfer was not searched

**Found by:** an independent, model-written test of questions.

**How it showed:** `We gave provisional credit for the transfer to account X` and `The receiving account X was emptied` listed X as the customer's. 0.3.0 sent it. So it did the number of `He called us from X pretending to be the customer`.

**Cause:** The rules for a victim's records accepted any four words before `to`, and ignored the words that mark a recipient or an impostor.

**Fix:** Those words end the rules.

**Cost:** In `We refunded the wire to account X`, X is sent even if it is the customer's.

**Test:** `tests/query/test_possessors.py`.
