# Measured launch of Python enclaves

The measurement must cover what really runs, nothing may change between measuring and importing, and a restarted replica must
serve within 3 s. Python makes this hard: it imports lazily, from many directories, through native libraries and a bytecode cache.

Figures are from 6 cores of a shared 32-core VM at load averages of 30 to 65, with Python 3.11.7. Trust the ratios.

## What is in the image

| Option | Outcome |
|---|---|
| Hash the installation, then import from it | Not built. A file can change after it is hashed, and any edit or upgrade reaches running enclaves |
| A sealed in-memory archive and `zipimport` | Not built. `zipimport` cannot load extension modules, and numpy and pycryptodomex find their libraries by path |
| Python files in a private copy, system libraries from the host | Not built. Leaves libc, libssl and libstdc++ unmeasured, and an image runs only where they match |
| **Everything, down to the dynamic loader** | Chosen: 1,557 files, 154 MB, 3.3 to 7.2 s to build |

The last option also has the shortest rule: Landlock allows one directory, and a test checks that every loaded object is in it.
Its cost is that a libc update changes the measurement of the next build. Two virtual environments at different paths gave the same
measurement. Reproduction on a second machine is untested.

The archive belongs to the operator, so its hash only selects a private copy, and the platform measures that copy at every launch.
This costs 0.36 to 0.43 s, or 1.0 to 1.9 s when it must extract first. It also repairs a copy that a power loss truncated, so
extraction needs no fsync. Files are hashed with SHA-256 (1.44 GB/s here, against 0.72 GB/s for the SHA-512 family), and only the
manifest with the SHA-384 that a PCR requires.

## Bytecode

| Option | Import the aggregator, three alternating runs | Cost per build |
|---|---|---|
| Sources only | 1.63, 2.11, 1.46 s | None |
| Compile every file | Not measured | 5.1 s |
| **Compile the 370 modules imported at boot** | 0.75, 0.78, 0.50 s | About 1.7 s |

The bytecode is in the image, so it is measured. It is reproducible because a fresh interpreter compiles it in a fixed order, with
hash-based headers and relative names. The step has a second use: during development it turned a missing dependency into a build
error, instead of a crash in an enclave that logs no exception text.

## Confinement

- The image is the operator's input, so the platform confines the process before `execve`. A bootstrap that confined itself would
  let any image read the attestation key. Only the non-dumpable flag is set inside, because `execve` resets it.
- The operator names a volume and does not pass a directory. A root platform changes the volume's owner, and would do that to any
  directory that it was given, the key's included.
- An interpreter or cluster below a mode-0700 directory is unreachable after `setuid`. Keeping CAP_DAC_READ_SEARCH would defeat the
  separate UID, and mount namespaces are often unavailable in containers. Paths through `/proc/self/fd/N` need neither.
- Landlock is three system calls through `ctypes`. The `landlock` package (1.0.0.dev5) has no signal or socket scopes.
- The first draft had a threaded platform that started each enclave through a second interpreter, and enclaves died with the
  platform. A forked monitor per replica needs no threads and no second interpreter, and outlives the listener.

## Restart

From spawning `replica run` until the store is ready and the aggregator has sessions with all 120 silos (50 documents each), with
250 ms quotes and no queries: 2.05, 1.92, 2.12, 7.51 and 2.59 s. A typical run spends 1.0 s on starting the command and measuring,
0.8 s on imports and two serial quotes, and 0.4 s on the silos' redial. The 7.51 s run took 4.3 s for the first part, while other jobs
were doubling the machine's load; it needs repeating on an idle machine.

Verifying a document takes 2.8 to 4.8 ms for AWS's five-certificate chain and 1.1 to 1.3 ms for the simulated two-certificate one.
