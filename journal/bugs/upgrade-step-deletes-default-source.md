# An upgrade step deleted the other files of the default source

**Found by:** a model-run upgrade of a deployment of 0.5.0

**How it showed:** "Import a current snapshot of each source, and each mailbox" deleted every other file of the source `default`, with exit code 0.

**Cause:** The step. A snapshot deletes what it lacks, and up to 100 deletions are always allowed.

**Fix:** The step asks for a snapshot only if one command has the whole source, and otherwise for the earlier commands. A refusal of such snapshots would break programs that follow the manual.
The steps also name the gateway's backup, Debezium's version columns, and what the last step excludes.

**Cost:** Without a snapshot, the upgrade deletes no record that its source has dropped.

**Test:** None reads the changelog. The steps were repeated on a deployment of 0.5.0.
