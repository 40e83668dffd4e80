# A local cluster's pair shared its keys and trust directory

**Found by:** a model-written test of 0.5.0.

**How it showed:** Faults of the replication of `trust/` did not show in `cluster up --standby`, or in the tests on it.

**Cause:** `silo.toml` must reach whichever process is active, and commands write the controls to `trust/`.

**Fix:** The standby has its own key file and `trust/`. The two share only the admin socket and the desk's address, which stand for a name that follows the active machine.
A command asks the process on that socket for its directories, and fails if a takeover follows its edit. A setting that names the peer's file was rejected, since only local clusters would use it.

**Cost:** A change of a control in a pair makes two more calls on the socket. After `rotate-key`, a local standby needs the new key as a real one does; its next start copies it.

**Test:** `test_commands_of_silo_toml_reach_a_standby_that_has_its_own_files` in `tests/cluster/test_standby_commands.py`.
