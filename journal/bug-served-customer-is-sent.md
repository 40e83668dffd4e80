# A narrative sent the customer whom the bank served

**Found by:** independent, model-written reviews of the disclosure rules.

**How it showed:** `The card was mailed to June Roe` and `We called June Roe to verify` sent her name. A short question sent `kite` for `Kite was
scammed`. A party with one name, as in `a call from Derek`, was not listed.

**Cause:** `mailed to` and `called` were a party's cues, whoever acted and whatever was mailed. Surnames that are words were looked for only in narratives.

**Fix:** Whom the bank contacts, or sends a card, PIN or statement, is listed and not sent. That does not hold if another mention accuses them, the
request asks about a person, or the text tells of a changed address. Any name with a party's cue is searched or listed.

**Cost:** On the 2,932 parties of the benchmark's narratives, none: as many are searched, and one wrong name fewer is sent.

**Still open:** A victim whose only role is a payee's, as in `The refund was credited to June Roe`, is sent: a refund scam is told in the same
words. Withholding every such name is the [higher threshold](../docs/quality.md#parties-of-a-narrative) that loses a tenth of the parties.

**Test:** `tests/query/test_served_customers.py`. Expected to fail: `test_victim_whose_only_role_is_a_payees_is_not_sent` in
`tests/disclosure/test_known_issues.py`.
