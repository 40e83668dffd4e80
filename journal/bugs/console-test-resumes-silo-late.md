# Console tests resumed a paused silo too late under load

**Found by:** CI, at a load average near 100: `test_late_reply_changes_the_shared_answer_and_keeps_an_excerpt`.

**How it showed:** the second answer still lacked the paused silo.

**Cause:** four tests resumed the silo only when the page asked for late replies. Its scripts first show the answer, and the silo had 2.5 s from the question. A delay of 3 s in the page gives the same failure.

**Fix:** the silo resumes when the gateway's response arrives. No assertion changed. The page must still ask within the 5 s for which late replies are kept.

**Cost:** none.

**Test:** the callers of `ask_during_pause` in `tests/gateway/console.py`.
