# 2,700 members

The goal was 400 queries/s at a p99 of 600 ms, with genesis and a cold start under a minute. The service now keeps up, but **p99 is 1,678 ms**.

All runs had 2,700 silos of about 500 documents, 75 to a machine of 8 cores, with 40 ms round trips, 4 coordinators and 16 client processes. Each replica
had two aggregators. The silos together retracted and imported as much as 120 large ones. Every figure is one run, and rows 1 to 4 each had new machines.

## Found by reading, before the first run

| What grew | Before | After |
|---|---|---|
| [Shamir sharing](storage-key-and-revocation.md#sharing-among-thousands) | 169 s to split, 173 s to combine | 1.8 s and 1.2 s |
| The directory, which each silo polls every 3 s | Every aggregator's connected silos and all evidence: by calculation 0.6 MB, 900 times a second | Addresses and states |
| A client's status request | Four metrics for each member | None |
| Admitting a link | A scan of all links | A counter |
| The generator's planted documents | A scan of 86,400 rings for each silo | One inverted index |

These gains were not measured on a cluster. Provisioning is linear: 36 s under the profiler. Each silo takes about 95 MB, with its share of the kernel's memory.

## The runs

| | Change | Replicas | Refused | First answer's p50 / p99, ms | What saturated |
|---|---|---|---|---|---|
| 1 | None | 9 | 50-58% | Infinite | Aggregators: 22% freshness challenges, 11% scans of the roster for pings |
| 2 | Fewer challenges, no scans for each reply | 13 | 23-33% | | Stores, 70-85% busy with the silos' ledgers. A save's median was about 250 ms. |
| 3 | Upkeep, turn and window follow the roster | 11 | 43% | | Stores, by a checkpoint of every ledger at once |
| 4 | 3,000 investigators, not 48,000 | 11 | 12%, and 3% after 20 s | About 1,000 / infinite | Aggregators, at 37 batches/s where 20 were planned |
| 5 | A longer margin after the turn | 11 | 8%, and none after 20 s | About 860 / 2,000 | 25 batches/s |
| 6 | The same cluster again | 11 | 0 of 23,789 | 843 / 1,678 | Nothing |
| 7 | The same, with `top_k = 1` and a grace period of 100 ms | 11 | 35 of 15,797 | 537 / 917 | Nothing |

Rows 1 and 2 count two of the 16 client processes, and rows 3 to 5 half of them.

**Challenges.** A second answer needs a confirmation from the asker's own silo. If that took 100 ms, the aggregator challenged all silos, up to ten times a
second. A broadcast has as many frames as a batch, so it made the next confirmation late too. An aggregator now sends at most 4,000 challenges a second, and
waits as long for the own silo.

**Ledger upkeep.** Every 3 s each silo reads its fence, anchors its release log and names new investigators, at every store: 2,700 requests a second for each.
More replicas made that worse, which was the mistake of run 2. Above 600 members the intervals now grow with the roster. The price is a longer unprotected
tail of the release log, and a later repair of a restarted store's ledgers.

**The window.** It shrinks when a batch takes over 350 ms, on the theory that silos are overloaded. Here one query alone takes 100 to 250 ms, so the window
fell to 6 and split each turn into three batches, each with the same 5,400 frames. Its minimum now grows with the roster, as do the ages at which an aggregator
counts as delayed, stalled or congested. From 1,500 members a turn lasts 50 ms. Run 3 hid the gain of each of these behind the next fault.

**Investigators.** Every silo writes every investigator's name to its ledger once a day, so the stores get members times investigators. The load generator gave each of its
16 processes 3,000 of its own. All ledgers then reached the size for a checkpoint within the same 7 s, and saves timed out. That was the benchmark's error, but the weakness is real:
the ledgers grow in step, and nothing staggers their checkpoints. The refusals in the first 10 s of runs 4 and 5 came with slow saves, and not in run 6, whose names were mostly known.
The day's first names are the likely cause; that was not confirmed.

**The margin.** A request that arrives over 4 ms after its turn starts a batch of its own. Behind 100 MB of another aggregator's replies, some always did. The margin is now 42 ms at this size.

## What is left

In run 6, the median batch waited about 100 ms in the queue, 300 for the quorum, 150 for the remaining silos and 60 for its save. Silos used 125 cores, an aggregator 0.6 and a store 0.4.
The roofline of one round through one aggregator is its own work: by the profile about 20 µs to send to a silo and 60 to receive, or 220 ms. Beside it, by calculation, 100 MB of replies
cross a tunnel that carried 500 MB/s. Any host with steal time makes 75 silos late together, so most batches also waited out much of the grace period, and half of the questions got a second answer.

The fan-out was later timed alone, on 2,700 loopback links to one process that acknowledged each batch and sent replies of 33 KB. In two runs a silo cost 31 and 33 µs to send, and 26 and 27 to receive both frames.
The kernel had 40% of the samples, the interpreter 38%, the cipher's library 10%, libc 7% and the event loop 5%. Without any Python, a round would still take 100 ms, so this path was left as it is.
[Composition](batch-latency.md#a-second-pass-over-composition) became cheaper. Neither was run again with 2,700 members.

Smaller replies help, as run 7 shows, but leave the frames. Only [a tree of aggregators](separate-machines.md#designs-that-would-remove-the-rest) removes them. [Leaves](leaves.md) have since done so.

An answer's fixed size holds 205 to 266 citations. In run 6, 8% of the answers matched more members than that: patterns of frequent words, and an account that every silo holds. Every member is
still listed, each held subject has a finding reference, and the text counts the omitted citations. The grader calls these answers wrong, and was not changed. A citation for every member would take about 40 KB an answer.

52 answers asserted another member for an identifier or a name. The one that was examined matched `Dodasubek` to `Dodazebek`. The generator's surnames are much denser at this size than the policy's population of 1.35M implies.

## Genesis, cold start and votes

| | Runs, s |
|---|---|
| Genesis: from the request for a key until every aggregator has every silo. The silos start after 9 to 12 s. | 38, 33, 32, 29, 27 |
| A cold start after SIGKILL of every process, after 35 s of load and after 160 s | 54, **70** |
| A vote, until the service is whole again or the sampled silos have the policy | 38 before, about 5 after |

**Cold start.** The stores spent 30 to 60 s verifying disks that take a few seconds alone. They verified 512 records for each batch of requests, and the booting silos kept those batches full
and delayed. A back-off in the silos, between the two runs, was not enough. Verification now takes a share that grows with the batch. On one machine, with 192,000 records and up to 10,000 requests a second, a store
was ready in 3.9, 2.5 and 2.5 s, against 7.3, 6.9 and 6.8. **That change was not run with 2,700 members.**

**Votes.** Each of 89,000 links announced the new version and was asked for the 0.7 MB policy. The enclaves stalled until the links timed out. Above 120 members a link now asks by chance, at the announcement and once a second, so a silo
gets one or two copies, from any enclave. Asking only the first announcer would have sent 1.9 GB from the fastest one.

## Ledger waves, reproduced on one machine

`benchmarks.store_roster` runs one real store with 2,700 attested links, which send ledger requests and nothing else, beside 400 saved answers/s. It had 4 CPUs of a busy machine and a shared disk.
Cells give three alternating runs. **Nothing in this section was run on a cluster.**

A day's first question made every silo append three times in a row, and 10 s later all names since then, at the same moment. The first two rows imitate that; the second also stands for checkpoints in step.
A store took everything queued into one batch, so a save waited for the whole wave. An aggregator sends no batch while a save is 300 ms old, which would explain the refusals.

| A save's p99, ms | Before | Only the bounded share of members in a batch | All changes to the store |
|---|---|---|---|
| Three appends of 300 bytes from each silo, at once | 161, 154, 287 | 75, 64, 49 | 101, 48, 72 |
| 50 KB from each, at once | 870, 816, 627 | 57, 110, 38 | 55, 27, 79 |
| The same, staggered over 3 s by the generator | 94, 50, 37 | 40, 94, 58 | 23, 77, 46 |
| Idle links | 24, 49, 47 | 34, 26, 18 | 29, 21, 18 |
| Idle links, and 5,000 answers/s | 74, 101, 139 | 65, 70, 48 | 47, 48, 58 |

Either scheduling or staggering removes most of the delay, and both were kept. Top-ups cannot be staggered for long, because replies wait for them, and scheduling does not relieve a store's network link.
The last column still had the reverted verification described below.

- **Names.** A record that only names an account was padded like one with secret counts. It is constant, so it now takes 6 bytes and not 28, beside the name. Members times investigators remains:
  without these entries, `usage` would omit the whole day's small accounts after the loss of a disk and of the aggregators.
- **Snapshots.** Updating at most 32 trees a batch, with cheaper tree and extent code, cut the longest stall from 90, 74 and 73 ms to 32, 32 and 33, with 2,700 ledgers.
- **Repair.** With one of three stores 250 ms behind the aggregator, at 5,000 answers/s, it copied 4,655, 4,333 and 5,030 of 19,840 answers from its peers although they were on their way. That adds a quarter to
  the link that is already slow. A repair now waits a second, and copied none. Whether this set the ceiling of 120 members is not known.

**A store's cost did not change.** With 2,700 idle links and 80 saves a second it uses 0.16 core at 400 answers/s, for a median of 3 ms, and 0.25 to 0.36 at 5,000, for 5 to 7 ms. `pwrite` and `fdatasync` are a third of its busy time there.
So its CPU is not the ceiling.

**Cold start: no gain in time.** The back-off above was in the wrong place: a booting silo's first request is `ReadFence`, which it repeated ten times a second. All quorum operations now back off. A store also queued only 128 ledger reads,
and refused 7,400 to 9,700 as `overloaded`; it now refuses none. Yet with about 130,000 records all ledgers were open after 6.8, 8.0 and 7.0 s before, and 6.7, 8.0 and 6.1 after. The time is the store's CPU, in verification, handshakes
and the policy's signatures. The cluster's 30 to 60 s were not reproduced.

One guess was that verifying stream by stream reads a cold disk at random. A merge of all streams in log order took 4.9, 3.8 and 3.8 s for 256,000 evicted records, against 4.3, 3.7 and 3.5, and was reverted.
This disk reads ahead 8 MiB; one that does not may differ.
