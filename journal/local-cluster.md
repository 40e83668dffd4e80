# The local cluster

One command must start up to 130 processes, return only when a question would get a complete answer, and reopen its directory after
anything. Figures are from a shared 32-core VM at load averages of 18 to 65, one run each.

## Start-up time

| Case | Cores | Time |
|---|---|---|
| `demo` as an ordinary user, first run (compiles the retrieval kernels) | 2 | 36 s |
| The same, second run | 2 | 19 s |
| `up`, 120 silos of 50 documents, dependencies installed without bytecode | 6 | 120 s |
| The same with bytecode (and a gateway and 250 ms quotes) | 6 | 61 s |
| `status` and `down` at 120 silos | 6 | 1.0 s and 3.2 s |

The first run at 120 silos cost 4 to 5 CPU seconds per silo. uv installs no bytecode, and `PYTHONDONTWRITEBYTECODE` was set, so every
silo compiled numba's sources. With bytecode, which `make install` writes for the dependencies, a silo's start and import cost 2.1 s. That
is still most of the total. Forking silos from one warm process would remove much of it, but they would no longer be the command that a
member runs, so it was not built at first (see `start-up.md`).

## Decisions

- **No daemon.** Nothing may restart a killed node, so PID files suffice. Each records the boot ID, the process's start time and the
  directory's inode, so that neither a reused PID nor a copied directory leads to signalling another process.
- **Ready means connected.** A silo calls itself ready with one aggregator, and a question routed to another would list it as missed.
  The cluster calls it `connecting` until every ready enclave has its session.
- **Blocked is derived, not timed.** `start` returns on a recovering node only if the stopped peers explain the wait, or an import is
  missing. A timeout would confuse a long catch-up with a blocked one.
- **Ports come in blocks** below the ephemeral range. With port 0, any outgoing connection could take a stopped node's port. A block
  is taken only if all of it is free, so one running node protects the rest without a machine-wide registry.
- **Reopening skips unchanged sources.** Importing the corpus again would silently undo documents updated since.
- **A source with only rejected rows fails `up`.** Its silo would otherwise contribute "no match" for documents that it never read.

## A slow failure

An `--image` with an older analyzer version than the installed silos is never joined by them, which is right. But `up` reports it only
after its 300 s timeout, as a missing quorum of silos.
