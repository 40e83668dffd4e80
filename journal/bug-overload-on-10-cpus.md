# The overload scenarios fail on 10 CPUs

**Found by:** the project's [fault scenarios](routing-model.md#the-overloads-onset-on-10-cpus).

**How it showed:** Calls took up to 4.4 s, and a light member lost up to 10 of 154.

**Causes:** Each call that a light member's client shed renewed its throttle. And at the onset, every client prepares all calls until the service refuses some. That saturates the clients' CPUs, so their timers run late.

**Fix, of the first only:** Light investigators' shed calls no longer renew the throttle, and its end releases the held calls. A heavy investigator's first calls also lose their priority if its next ones arrive before they are sent.

**Still open:** The simulation shows the second cause once the clients share a CPU: calls take 3.9 s. Shedding whenever a client's own timer is late might help, but would refuse callers that only block their event loop, and was not tried.
Neither scenario was run again, for lack of 10 idle CPUs.

**Tests:** `test_calls_that_a_light_member_sheds_do_not_renew_its_throttle` in `tests/client/test_late_faults.py`. The expected failure is
`test_overload_ends_calls_in_time_although_its_onset_saturates_the_clients_cpu` in `tests/client/test_simulation.py`.
