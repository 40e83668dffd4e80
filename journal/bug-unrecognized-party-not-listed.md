# A narrative's party is neither searched nor listed (open)

**Found by:** the model-written set `benchmarks/quality/data/unseen/narratives.json`, in 5 of its 122 parties.

**How it showed:** `Karadag Stoneworks` in `That equipment loan for Karadag Stoneworks: ...`, and `dashawn pettiford` in a lower-case chat, are only pattern words. The answer has no notice of them.

**Cause:** Only a span that the parser takes for a name gets a notice. The fitted score reads `Karadag` as a description, and the lower-case name gets no span. The names that get a notice are bounded by the same scores, which were not refitted.

**Fix:** None was attempted. The preview shows the words in the pattern, and `named` before a name makes it a subject.

**Test:** `test_party_of_a_narrative_is_searched_or_listed` in `tests/answering/test_known_issues.py`, which is expected to fail.
