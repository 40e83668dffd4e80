# A marking column with one unknown word marked nothing

**Found by:** an independent, model-written test of the clients and importers.

**How it showed:** Rows marked by `new_restricted`, `Privileged Matter`, `Sharing` = `Do Not Share`, or Jira's `security` were quoted, with
exit code 0.

**Cause:** Every word of a name had to be in a list, so doubt meant unmarked. No rule read a value that is itself a legend.

**Fix:** Doubt now marks. A name is ignored only if its last known noun is another subject, or an unknown word directly precedes the marking
word, as in `Overdraft Privilege`. A value that is only a legend marks in any column without another subject. JSON in a cell is read.

**Failed attempts:** A list of other subjects alone had restricted ordinary rows ([that bug](bug-ordinary-flag-column-marks-row.md)), and a
list of permitted words alone caused this one.

**Cost:** `Restricted` before an unknown noun restricts, with a notice; `--column is_restricted=` ignores such a column. Each unused cell
takes one cached search. Abbreviations such as `Priv` and `ACP` still mark nothing.

**Test:** `tests/importers/test_marking_fields.py`.
