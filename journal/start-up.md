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

## Every interface beside 0.2.0

`experiments/interface_turns.py` alternates `5182248` and `8b8db1b` three times, on demo clusters of 5 silos, on 6 shared CPUs that also ran the two comparisons below.
A small input is one account, 10 list rows or one document. A large one is a narrative of 1,500 words, 20,000 previewed or 1,000 screened rows (a name and an
account each), 2,000 complaints, or 100,000 retracted IDs (2,000 in the SDK). The console asks the short question at both sizes.
A cell is the median (maximum) wall time and the median CPU time, in ms. CPU time omits the enclaves, the other silos and the browser, and for the SDK covers only the caller.

| Step | Small, 0.2.0 | Small, 0.3.0 | Large, 0.2.0 | Large, 0.3.0 |
|---|---|---|---|---|
| api answer | 8 (13); 0 | 11 (13); 10 | 10 (12); 10 | 10 (11); 0 |
| api answer/case/overview | None | 24 (25); 20 | None | 115 (247); 90 |
| api answer/details | 20 (41); 10 | 34 (45); 30 | 16 (18); 10 | 13 (17); 10 |
| api answer/receipt | 9 (15); 10 | 9 (10); 0 | 7 (11); 0 | 9 (10); 10 |
| api ask | 48 (64); 20 | 57 (77); 20 | 74 (91); 50 | 62 (66); 30 |
| api history search | 51 (114); 60 | 47 (110); 30 | 115 (249); 120 | 92 (258); 90 |
| api list-preview | None | 12 (18); 10 | None | 1,967 (2,407); 2,000 |
| api preview | 11 (18); 10 | 12 (26); 10 | 62 (70); 60 | 91 (160); 90 |
| api screening | 140 (174); 90 | 70 (82); 20 | 1,399 (1,601); 810 | 3,336 (3,348); 720 |
| api watch check | 53 (63); 10 | 534 (992); 30 | 46 (55); 10 | 613 (885); 70 |
| api watch | 11 (37); 20 | 32 (128); 10 | 13 (26); 10 | 13 (18); 10 |
| cli ask --dry-run | 669 (848); 670 | 527 (624); 520 | 606 (630); 620 | 694 (839); 690 |
| cli ask | 715 (1,197); 600 | 695 (820); 610 | 910 (924); 770 | 719 (863); 710 |
| cli cluster down | 1,205 (1,327); 570 | 920 (1,386); 480 |  |  |
| cli cluster status | 477 (547); 480 | 553 (597); 510 |  |  |
| cli cluster up | 8,529 (8,771); 5,480 | 10,502 (12,604); 7,150 |  |  |
| cli fetch | 366 (482); 360 | 360 (413); 360 | 466 (502); 480 | 412 (502); 390 |
| cli screen --dry-run | None | 419 (448); 420 | None | 2,842 (3,082); 2,860 |
| cli screen | 578 (779); 550 | 762 (901); 740 | 2,346 (2,380); 1,560 | 4,055 (4,118); 1,300 |
| cli silo export-log | 355 (422); 360 | 347 (381); 330 | 332 (657); 330 | 352 (388); 360 |
| cli silo import | 526 (532); 500 | 451 (470); 440 | 1,389 (1,496); 1,380 | 1,055 (1,062); 1,030 |
| cli silo preview | 485 (605); 480 | 516 (580); 510 | 1,236 (1,588); 1,250 | 1,078 (1,310); 1,060 |
| cli silo retract | 391 (443); 370 | 355 (411); 350 | 1,233 (1,523); 1,100 | 1,284 (1,329); 1,120 |
| cli silo usage | 380 (576); 370 | 360 (471); 370 | 300 (468); 310 | 347 (435); 430 |
| cli verify | 386 (418); 390 | 401 (441); 380 | 352 (473); 340 | 389 (426); 380 |
| console ask | 214 (295); 40 | 254 (328); 50 | 181 (200); 30 | 239 (272); 40 |
| console load | 201 (265); 40 | 289 (384); 30 | 193 (198); 40 | 216 (228); 50 |
| sdk ask | 31 (35); 8 | 39 (41); 8 | 61 (61); 31 | 59 (63); 32 |
| sdk fetch | 9 (11); 2 | 8 (9); 2 | 6 (7); 2 | 5 (9); 2 |
| sdk import | 68 (70); 23 | 32 (52); 5 | 843 (959); 45 | 560 (592); 28 |
| sdk list-preview | None | 64 (103); 64 | None | 1,993 (2,063); 1,992 |
| sdk parse | 45 (90); 48 | 3 (3); 3 | 197 (219); 190 | 100 (147); 99 |
| sdk retract | 22 (33); 2 | 23 (56); 1 | 30 (46); 2 | 32 (36); 2 |

Nothing was changed for these gaps:

- **A watch's check** waits for the next whole second, because arrival times are whole seconds.
- **A large screening** is [paced](screening-and-watches.md#pacing) at 25 questions a second, whereas 0.2.0 ran as fast as a short round trip allowed. Its CPU time fell.
- **`cluster up`** takes 2 s longer, and the console 20 to 90 ms. Neither was profiled.
- **`ask`** is mostly module imports. `AsyncClient.ask` always warms up the parser with a non-ASCII question, and so imports ftfy, about 50 ms, which one ASCII question does not need.
- **Reading a list** costs about 0.1 ms a row, a third of it in `find_values`.

The first runs showed `ask` up to twice as slow as in 0.2.0. That installation had stale bytecode and `PYTHONDONTWRITEBYTECODE`; run `compileall` before timing.
`benchmarks.interfaces`, with its 120 silos, was not repeated.

`benchmarks.ledger --retraction-counts 2000000 --duration-s 8 --account-count 3000 --repeat-count 1`, in turn. None of 960 retractions a side was refused. 20M was not repeated.

| | Target | `5182248` | `8b8db1b` |
|---|---|---|---|
| Restart, s | 10 | 2.2, 2.2, 2.3 | 2.3, 3.0, 2.5 |
| Its peak private memory, MiB | 1,024 | 79, 80, 80 | 94, 94, 99 |
| Recovery of an empty disk, s | | 9.0, 8.5, 9.3 | 9.0, 10.9, 10.0 |
| As a share of the link's rate | 70% | 67%, 72%, 65% | **68%, 56%, 61%** |
| A retraction's p99 during checkpoints, ms | 150 | 142, 114, 146 | 130, 125, **192** |
| Its p99 beside requests of 50,000 IDs, ms | | 160, 108, 137 | 123, 199, 146 |

`experiments/import_turns.py` gave [the import's ratio](import-cost.md#compiled-rules).
