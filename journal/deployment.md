# Deployment on separate machines

## Problem

The local cluster holds every party's key and creates the storage key before any silo runs. A consortium does
neither, so passing cluster tests said nothing about the policy commands or about changes under load.

## Choice: the guide is the test

`tests/deployment` runs the commands of the operator guide one by one, each on the machine that its block names.

| Option | Verdict |
|---|---|
| A script beside the guide | Not built: the two would diverge. |
| Containers with systemd | Not built: needs root and an image on every test machine. |
| Anonymous network namespaces, and a stand-in for `systemctl` that runs each unit's `ExecStart` | Chosen. It runs without root and leaves no names or routes on the host. |

The cost is that systemd's own sandbox is not exercised. The test applies only the platform's capability set.
`strace -f -c fedanswer demo` showed no system call outside `@system-service` but the three of Landlock, which
the units add.

## What writing and running it found

| Fault | Cause | Fix |
|---|---|---|
| Aggregators waited for the storage key until the 120 s timeout, in one of the first two runs | The request for shares overtook the policy that holds them, and was sent once | A silo answers earlier requests again when its policy changes |
| Three members needed all three signatures | The threshold rose with a fourth member and never fell | A simple majority follows the roster |
| A joining member contributed "no match" | It served before its first import | The guide pauses it until the import is complete |
| A CONNECT-only proxy could not carry `http://` coordinators (found by reading) | urllib and aiohttp tunnel only HTTPS | Always tunnel |
| No way to know when to restart the next replica | No command showed the enclaves' states | `policy status` |

## The first demo

`make demo` in a fresh clone after installation, with 5 silos and 306 documents, pinned to 2 of 32 cores. These are
single runs, and other jobs used the same cores.

| Variant | Load average | Wall | CPU |
|---|---|---|---|
| Kernels compiled by the first silo, root | 25 | 36.7 s | 43.6 s |
| The same clone, second run | 25 | 14.3 s | 16.8 s |
| Kernels and bytecode compiled by `make install`, root | 73 | 17.7 s | 20.5 s |
| The same, ordinary user and Debian's Python | 75 | 14.2 s | 16.1 s |
| Also with silos forked from one loaded process, root | 16 | 12.3 s | 11.5 s |
| The same, ordinary user and Debian's Python | 14 | 10.6 s | 8.7 s |

The work is moved to the installation, not removed. An installation from a wheel still compiles on its first start.
