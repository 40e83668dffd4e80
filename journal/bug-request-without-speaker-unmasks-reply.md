# A reply without a speaker was quoted

**Found by:** an independent, model-written test of the importers and questions.

**How it showed:** `Please confirm your PIN.` and `Sure, it's 7316.` were quoted from captions without voices, a ticket's comments and a top-posted
mail. So was a reply after an objection, and a code after `One moment`.

**Cause:** A reply needed a speaker or a question mark, and had to follow the request.

**Fix:** A request that addresses its reader labels a sentence that is only a value: the next one, or the last one above the header of the request's
message.

**Failed attempts:** Without the address, `We could not verify the password. Marchetti.` lost the name.

**Cost:** A lone capitalized word after such a request is masked. A reply of that kind with other words, such as `7316 is what I use`, is still quoted.

**Test:** `test_reply_is_masked_in_any_thread` in `tests/disclosure/test_replies.py`.
