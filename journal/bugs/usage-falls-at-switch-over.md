# Usage fell at a switch-over to a machine that had been fenced

**Found by:** a model-written load with random faults.

**How it showed:** An investigator's usage fell from 23,417 to 22,170. A pause of the active process, a takeover and a switch-over back repeat it every time.

**Cause:** The fenced boot wrote its exact final counts to its own ledger files, and the stores refused them. Its successor charged the forfeit of a crash. The next boot on that machine uploaded the counts,
which returned the forfeit. No limit was exceeded. An unconfirmed top-up would have raised the usage in the same way.

**Fix:** A boot ignores the local reservations of each boot that precedes the stores' last checkpoint, unless the stores have lost confirmed records. A large roster keeps its final counts in the account logs,
so a former active process deletes those when it becomes a standby, and receives its peer's. Omitting the local write was rejected, since it spares a silo the forfeit when it stops while the stores are down.

**Cost:** The forfeit stays for the rest of that day. The account logs of up to three days are sent again after each change of roles.

**Test:** `test_usage_is_equal_after_a_switch_over_to_a_fenced_machine` in `tests/cluster/test_standby_state.py`, `test_unconfirmed_counts_apply_only_if_no_later_boot_has_served` in `tests/silo/test_durable_ledger.py`,
and `test_former_active_process_discards_the_counts_that_its_peer_lacks` in `tests/silo/test_standby_catch_up.py`.
