# The national target on separate machines

## The question for the first run

On one 32-core machine, 400 real silos and 2,700 replayed links each fill the CPUs, and the silos' release logs fill its one disk. 2,700 real silos need about 180 GB and, by extrapolation, 190 cores.
So that machine cannot say: **with 2,700 real silos, 40 ms round trips and 96 cores for the operator, do leaves and roots carry 1,000 queries/s within 500 ms, and if not, what limits them first?**

The smallest set of machines that answers this has the operator's 96 cores, 24 for the clients, and 288 for the silos, at 75 to a machine. With fewer silos, neither a root's work for each answer nor a machine's bytes would be the target's.
