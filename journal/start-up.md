# Start-up time and idle memory

`benchmarks.interfaces` first ran on a busy machine. Its worst gaps were a 41 s restart with 2 million retracted
IDs, 70 s to create 120 silos, and 143 to 200 MB in an idle silo after an import or a bulk retraction.
"Quiet" below is one run on 8 CPUs of an idle machine, beside `baseline`. "Shared" means a load average above 40.

| Change | Before | After | Machine |
|---|---|---|---|
| Load cached kernels without refreshing numba's target context | 1.24, 1.52, 1.41 CPU s and 84 MB | 0.78, 0.93, 0.96 s and 58 MB | Shared |
| Fork a local cluster's silos from one loaded process | About 1 CPU s a silo | 0.2 s | Shared |
| Verify each policy once on reopening, not once a silo | 22,143 signatures, 2 s | One chain's signatures; not timed alone | Shared |
| Analyze imports of up to 2 MiB, not 0.5, without a worker: `up` of 120 silos | 32.1 s | 21.0 s | Quiet |
| Import on all CPUs but one, not half: 4 CPUs | 26,800 documents/s | 35,600 | Quiet |
| Replay retractions by one scan, not a hash and a lookup for each ID | 27.6 s | 8.0 s | Quiet |
| Fix glibc's trim and mmap thresholds: idle after 300,000 documents | 155 MB | 104 MB | Quiet |

Loading a cached function makes numba import its whole library, and scipy with it. The kernels need neither.
Skipping that overrides a private method, so a numba upgrade may break it; every retrieval test would then fail.

Forking had been rejected because a forked silo is not the command that a member runs. It calls the same function,
and `cluster start` still runs the command, so tests cover both.

`malloc_trim` was already called when idle. It does not shrink the top of a thread's arena, and glibc raises its
thresholds after the first large free.

## `ask` and `fetch`

Nearly all of their time was module imports. Medians (maxima) of nine alternating runs on a shared machine, in ms:

| Version | `ask` | `fetch` |
|---|---|---|
| Before | 522 (627) | 530 (648) |
| No garbage collection during imports, and `gc.freeze` after them, for every command | 375 (509) | 359 (487) |
| Also argparse in place of Typer, which loads pydantic, and the proxy library on demand | 297 (381) | 260 (345) |

The largest remaining part is aiohttp, which creates its TLS contexts when it is imported.

## A new cluster's first 0.4 s

`race_retractions` failed on its first retractions. The guesses were lazy imports and first-touch pages, but samples of the silos' threads showed ledger appends. Each silo
appended new investigators' names ten times in a row, with syncs of its ledger and its high-water mark each time, and used three times its usual CPU. That would recur at every UTC midnight.
The burst is gone: a silo appends the first names at once, and then every 3 s. The release log and the aggregators cover the gap, as they always did under load.

The slowest call of the first 0.4 s, in ms, with 10 silos at 200 queries/s on 4 CPUs of a busy machine, alternating:

| | With the burst | Without |
|---|---|---|
| Retraction | 149, 119, 100, 121 | 26, 49, 39, 200 |
| Question | 188, 241, 165, 314 | 83, 126, 91, 208 |

The fourth run's 200 ms was not traced. **The scenario still failed there**, with a p99 of 128 and 116 ms, against 246 before. With about 90 retractions, that is the slowest one.
In the last run, those of the first 4 s took at most 37 ms. The other run's history was not kept. Other jobs shared the disk, and no run had a quiet machine.

Clients still pay twice on first use. Each verifies an aggregator when it first sends to it, and a process loads the compiled scanner on its event loop after 8,000 characters, for about 30 to 45 ms.

## Left open

- Reopening spends about 5 s rebuilding the enclave image.
- A restart still reads every retracted ID, about 3 s a million, and the silo keeps about 20 bytes for each.
- Retracting 2 million IDs takes 25 s. Sorting the lookups gained little (27 s before); the rest was not profiled.
- On the shared machine, one sample 6 s after an import was 295 MB. A merge was probably still running.
