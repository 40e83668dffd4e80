# A role or a month before a company's name lowered or lost its match

**Found by:** a model-written review of the [rule for longer names](longer-company-name-is-a-full-match.md), before its release

**How it showed:** `wire to Beneficiary Quillfeather Freight LLC` was only a possible match, and so were `Subject`, `Merchant`, `in March` and `ACH DEBIT`. With one more difference, such as `Frt`, the holder was not listed.

**Cause:** Every capitalized word inside a sentence counted as a part of the name, unless it ended like `Payee`. Its cost was added to that of the spellings, and the sum exceeded the limit.

**Fix:** Parties' roles, a statement's entry types, months and weekdays are no part of a name. Any other capital lowers a full match to a possible one, and rejects nothing.

Of 133 model-written cases, 48 had a lower grade than in 0.5.0, and 2 of those were not listed. Now 9 have, and all are listed. Four of the 9 are longer names. The list was written with these cases in view.

**Cost:** A longer name that starts with a listed word (`Merchant Advance Group LLC`) is a full match, as in 0.5.0. An unlisted word (`the Attached X LLC invoice`) still gives only a possible match.

**Test:** `tests/answering/test_grades.py`
