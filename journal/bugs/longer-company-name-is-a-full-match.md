# A company's name with a further leading word was a full match

**Found by:** a model-written test of 0.5.0

**How it showed:** `Wire to Pacific Quillfeather LLC` was a full match for `Quillfeather LLC`.

**Cause:** A leading English word was ignored, since it may be `Paid` or `Merchant`. A stored mention did not show whether its first capital was only the sentence's.

**Fix:** A mention with a legal form keeps the space after a word in lower case. There a capitalized leading word lowers the grade, unless it is [a label](label-lowers-a-company-match.md) such as `Payee`.

We asked for 82 company names from real complaints without their first word. Of the 59 inside a sentence, 50 were full matches, and none is now. In one of them the word was no part of the name. All 82 whole names still match. That was before the list of labels.

**What remains:** At the start of a sentence or a field, a capital is no evidence. 20 of those 23 names are full matches, and in 6 of the 20 the word is no part of the name (`See Transunion LLC`, model-labelled).
`Account Grain Technology Inc` and `Asset Acceptance LLC` have the same parts of speech. Lowering them all would demote each `Merchant X LLC`.

**Cost:** A name with a legal form can have two entries in a segment's dictionary. The public spellings of companies did not change.

**Test:** `tests/answering/test_grades.py`
