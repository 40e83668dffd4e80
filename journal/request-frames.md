# The words around a described pattern

This entry describes the question parser of `28f1b5c`. [Its replacement](question-parsing.md) has its own entry.

The first held-out run of [the monotone model](monotone-matching.md) found 64% of the members of real robocall
campaigns, where the rule before it had found 90%. Two of six phrasings matched almost nothing. In "Please check whether
other institutions have ..." and "Is that happening at your bank too?", `check` and `bank` were the question's rarest
terms, so every record lacked an essential part. The tuning phrasings had no such word. **We read the held-out errors
to find this**, so those two phrasings and the robocall figure are no longer held out.

Of 40 model-written phrasings, those two included, 26 left a word with full weight in the plan. A longer stop list cannot remove them,
because `check`, `bank`, `branches` and `money` are also the content of schemes. Position can: `text/request_frames.py`
drops the run of request words that starts a clause, up to its last function word, and a location after "your" or
"our". That leaves 5 of the 40, on which the word lists were written. Robocall recall is back at 91%.
Precision on held-out composite descriptions fell from 68% to 59%: the stray words had suppressed false matches too.

Planning a plain question with a banking word went from 14 to 20 µs. Lowering the words' weights in the enclave would
be free for the planner, but silos would still rank by them. That was not measured.
