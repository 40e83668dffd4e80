# Moving back hid a record from watches

**Found by:** a model-written reading of the recovery code.

**How it showed:** A standby accepted the loss of a record and answered a watch's check. After the move back, the record was searchable, but had arrived
before that check, so no later check selected it.

**Cause:** A disk kept its arrival times although another disk had answered without those versions.

**Fix:** When a disk that lacks the ledger's newest entry boots, its versions that differ from the ledger's arrive again. An earlier release's documents
keep their times, which [rank them](upgrade-repetitions.md).

**Test:** `test_version_that_a_standby_gave_up_arrives_again_after_the_move_back` in `tests/silo/test_imports.py`.
