# A user name in a password's position was not found

**Found by:** independent, model-written reviews of the disclosure rules, and the comparison of this release with 0.3.0.

**How it showed:** The users of `resetPassword: jdoe77x` and `Failed password for mule77` were masked and missed without notice. Since 0.3.0, so
were `resetPassword -> jdoe77x`, the last four of `PIN change: 55012881704`, and the amount in `Card ... 03 25 500 paid`.

**Cause:** Only addresses and long numbers kept a term under a doubtful mask.

**Fix:** After a reset's name, a masked word keeps its exact term if it is an initial, a census surname and digits. After `Failed password for`,
any word does. An event's long number also keeps its last four. A round number before a final `paid` or currency is no security code.

**Failed attempts:** Keeping every word that no dictionary has [confirmed weak passwords](bug-password-after-event-label-confirmed-by-guess.md).

**Cost:** A password of that form, after a reset's name, can be confirmed by its exact spelling.

**Still open:** `resetPassword: mule77` cannot be told from `resetPassword: sunshine77`, and a term for the second would confirm a password from
any list of common ones. A notice cannot depend on what a silo masks, so it would replace "no match" for every user name. Neither was built.

**Test:** `test_user_name_in_the_position_of_a_password_is_hidden_and_found` in `tests/disclosure/test_doubtful_values.py`. Expected to fail:
`test_user_name_that_is_a_likely_password_is_found` in `tests/disclosure/test_known_issues.py`.
