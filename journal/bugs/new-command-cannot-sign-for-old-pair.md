# The new release could not sign on either machine of a pair that ran 0.5.0

**Found by:** a model-written test of a mixed pair. No release has it.

**How it showed:** A member installs the new release to reproduce its measurement, and signs with it while its silos still run 0.5.0. `policy sign` failed with `unavailable` on both machines.

**Cause:** The command required the peer to store the record, or the active process to flush it. A process of 0.5.0 knows neither request.

**Fix:** An active process of link version 7 on this machine suffices. As in 0.5.0, the other machine does not learn of that vote until both are upgraded.

**Cost:** One status request, only if the peer has not stored the record.

**Test:** `test_pair_of_link_version_7_signs_on_its_active_machine` in `tests/silo/test_standby_catch_up.py`.
