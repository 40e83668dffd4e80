# A mail's footer withheld its attachments

**Found by:** an independent, model-written test of the importers and questions.

**How it showed:** Below `This email and any attachments are privileged and confidential. If you are not the intended recipient, ...`, an attachment's
accounts were "no match".

**Cause:** The stored text did not show where an attachment begins, so the footer read like a legend above a body.

**Fix:** The importer writes `ATTACHMENT_SEPARATOR` after a body that mentions privilege, and a footer may end there. Other mails keep their stored text.

**Failed attempts:** A closing phrase as the sign of a footer [released a memo](bug-memo-legend-after-cover-mail-releases-advice.md). U+001C as the
separator would have changed content keys, because `bytes.split` does not split at it.

**Cost:** A stored mail must be imported again.

**Still open:** Where an export has joined a mail and its attachment into one text, there is no boundary, and the attachment is withheld.

**Test:** `tests/disclosure/test_attachments.py`. Expected to fail: `test_pasted_attachment_after_a_footer_that_claims_privilege_is_kept`.
