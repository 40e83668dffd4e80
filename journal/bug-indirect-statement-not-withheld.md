# Open: an indirect statement about a filing is quoted

**Found by:** independent, model-written reviews of the disclosure rules, and again a model-written test on a cluster.

**How it showed:** `We submitted the 111.` and a form's remainder `Category: funnel account.` are quoted. So is about one indirect statement
in four that is planted in a customer's unpunctuated complaint, whose voice lowers each score.

**Cause:** They name no topic, and the model's score is below its threshold.

**Fix:** None. The same words are ordinary in other notes, and any new example refits the model and [changes unrelated
verdicts](bug-restricted-term-not-withheld.md). A member can list such terms in `withhold_phrases`.

**Test:** Expected to fail: `test_indirect_statement_about_a_filing_is_withheld` and
`test_statement_amid_an_unpunctuated_complaint_is_withheld` in `tests/disclosure/test_known_issues.py`.
