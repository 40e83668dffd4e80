# An open pipe changed a possible copy, and `status` did not show it

**Found by:** a model-written review of the unreleased [possible copies](../possible-copies.md)

**How it showed:** After a pipe had added a withheld row again, answers did not list the silo as stale. After it had deleted the last one, they still did.

**Cause:** The list of stored copies was updated only when an import ended.

**Fix:** An import that has a row of a possible copy updates the list after each commit.

**Cost:** One lookup for each withheld ID and commit, in such imports only.

**Test:** `tests/ingest/test_distinct_rows.py::test_open_pipe_updates_the_possible_copies`
