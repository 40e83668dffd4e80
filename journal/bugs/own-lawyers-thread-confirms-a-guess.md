# A guess was confirmed in a thread with the member's own lawyer

**Found by:** a model-written test of 0.5.0

**How it showed:** Below `This email is privileged and confidential`, an account in the general counsel's advice listed the member.

**Cause:** Every stock claim only unquoted the text below it.

**Fix:** If a header or a signature shows a lawyer of the first sender's domain, the claim withholds that text ([the design](../remaining-leaks.md#threads-below-a-footer)).

**Cost:** A holder in such a thread is lost, even if the lawyer only received it. Only a text with a claim is read for this.

**Test:** `tests/disclosure/test_disclaimers.py::test_claim_withholds_a_thread_only_if_the_lawyer_is_the_members_own`
