# A grown mailbox undid the retraction of merged messages

**Found by:** an independent, model-written test of the operator's tools.

**How it showed:** Release 0.3.0 stored two messages as one document, which was retracted. Once the mailbox had a third message, both were imported again.

**Cause:** The reader derived only the ID of the whole run of messages that 0.3.0 would have merged.

**Fix:** It derives that ID for each prefix of the run, and a message has those of the prefixes that contain it as former IDs.

**Cost:** The IDs grow with the square of the run's length, so prefixes end at 500 messages. A longer retracted document blocks only its unchanged mailbox, which an expected failure in the same file shows.

**Test:** `test_merged_messages_keep_their_former_id_in_a_grown_mailbox` in `tests/importers/test_accounting.py`.
