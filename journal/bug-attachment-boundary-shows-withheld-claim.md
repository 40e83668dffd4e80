# A line break can show a withheld claim of privilege (open)

**Found by:** an independent, model-written test of the fixes to search and disclosure.

**How it showed:** If a mail's footer has no final period and its attachment starts in lower case, a line break divides them. Without the claim, a space does.

**Cause:** The [attachment's boundary](bug-footer-withholds-attachment.md) is written only after a body that mentions privilege, and no lines are joined across it.

**Not fixed:** Two fixes were considered, and neither was tried. A boundary in every mail would change the stored text and fingerprint of every mail with an attachment.
Joining the lines would make the footer a legend again, and lose the attachment.

**Test:** `test_claim_adds_no_line_break_before_an_attachment_in_lower_case` in `tests/disclosure/test_attachments.py` (expected to fail).
