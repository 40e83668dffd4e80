# A record that lacks a word of the pattern is a full match (open)

**Found by:** reading the wrong matches of [a run on separate machines](separate-machines.md).

**How it showed:** A record with a pattern's rare words, but without `generator` or `puppy`, was a full match.

**Cause:** The model accepts a missing word, because true records omit or reword one as often.

**Failed attempt:** A pattern of up to 8 words without cues matched only a passage with every word or a related one. With 16 silos and no word vectors,
that cost more right matches than it removed wrong ones:

| Set | Right matches | Wrong matches |
|---|---|---|
| `complaints` | 907 to 870 | 151 to 147 |
| `schemes` | 933 to 884 | 73 to 67 |
| `variants` | 1,153 to 652 | 868 to 595 |
| `off-topic` | None exist | 20 to 6 |

It was not kept. `missing_terms` names the word in the answer.

**Test:** `test_record_that_lacks_a_word_of_the_pattern_is_no_full_match` in `tests/answering/test_known_issues.py`, which is expected to fail.
