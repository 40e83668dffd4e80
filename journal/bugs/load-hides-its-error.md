# A standby test reported a timeout instead of its load's error

**Found by** a whole-suite run on an overloaded machine.

**How it showed.** After the fault `uplink`, the test waited 120 s for a further answer. The other silo's release log showed that the load had stopped asking.

**Cause.** The load's thread had ended, and its exception was read only after a successful wait. Just then, aggregators of three independent clusters were unavailable for about a second.
So the whole machine had stalled, probably its one disk, and the question was probably refused, as it must be while no answer can be saved.

**Fix.** The wait raises a thread's exception at once. A refusal still fails the test, since tolerating it would hide an outage that a takeover causes. [The stall's effect](short-stall-fails-wait-for-all.md) was reproduced later.

**Cost.** None.

**Test.** `Load.wait_for_progress` in `tests/cluster/pairs.py`
