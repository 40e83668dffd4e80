# Roots and leaves

## Problem

At 2,700 members one aggregator exchanged every frame of a batch, which took it [about 220 ms](large-rosters.md#what-is-left), and all clients had to agree on whose turn it was.
More aggregators added throughput, and no speed. Now aggregators are roots and leaves. [The architecture](../docs/architecture.md#roots-and-leaves) has the rules.

## Decisions

| Question | Options | Choice, and why |
|---|---|---|
| What a leaf does | Grade its silos and merge the results; only transpose | Transpose. Grading needs all silos' statistics, so a merge tree needs two barriers. The findings are then equal by construction, and a test compares them. |
| Process types | Separate leaves; one type | One, so three silos run the same code as 2,700. A composition then delayed its process's leaf, so a large roster now [separates the jobs](#slow-is-not-dead). |
| The tick's phase | Each tier's own timer; the wall clock | The wall clock. Two free timers would add two waits, and a root waits for its worst leaf. A leaf sends a quarter of a tick after the roots. |
| Who judges lag | The leaf; the root | The root, in arrays. A leaf with few silos has no quorum to compare with. Every root now sends in every tick, so the peers' reports of late silos were deleted. |
| A silo that is silent at its leaf | Resend after a timeout; challenge it directly | The challenge. A timeout would make every paused silo search its backlog twice, and charge twice if an import came between. |
| A silo's evidence of a root | Relay it; keep a link to every aggregator | The links. Shares, revocations and challenges needed no change. They cost a handshake for each silo and aggregator, a review each second and a heartbeat every 3 s. |
| Leaves of other code | Never; always; if the askers' silos have verified them | The last. A client checks only its root against its member's vetoes. With "never", the first upgraded replica would be the leaf of every silo. |
| Boots | A stream of changes; 16 bytes with each reply | With each reply. The fence check then depends on no order between messages. |

## Costs

`python -m journal.experiments.leaf_costs` runs real roots and leaves without sockets, ciphers or composition. Cells are an aggregator's CPU µs for one tick, in three runs on a busy machine.

| Silos | Aggregators | Lookups a root | Reports a batch | Root sends | Leaf sends | Leaf reports | Root receives |
|---|---|---|---|---|---|---|---|
| 120 | 3 | 3 | 1 | 265-337 | 104-129 | 326-400 | 408-475 |
| 2,700 | 12 | 4 | 1 | 773-825 | 695-712 | 2,048-2,198 | 2,329-2,437 |
| 2,700 | 12 | 4 | 4 | 828-860 | 710-761 | 2,975-3,114 | 5,520-5,957 |
| 2,700 | 24 | 2 | 1 | 607-701 | 626-651 | 1,274-1,430 | 2,644-3,050 |

So with ticks of 50 ms and 960 queries/s, this logic takes 6 ms a tick. A root's part follows the number of reports, which is the square of the aggregators for the whole service. A leaf therefore serves at least 40 silos.

The frames cost more. With 2,700 replayed links, 3 aggregators and 120 queries/s on 4 saturated CPUs, an aggregator's samples were:

| Work | Share |
|---|---|
| Sending batches to silos; all socket writes | 22%; 17% |
| Receiving on accepted links, with the reports that a last reply sends | 30% |
| The cipher, within the rows above and below | 11% |
| Composition and the rest of an answer | 12% |
| Reports on a timer; receiving reports | 7%; 5% |
| Reviewing links; the status for coordinators | 3%; 3% |

By an estimate from the process's CPU time, a batch to a silo and its reply take about 45 µs, of which the sockets and the cipher are over half. With such ticks that is 2.4 cores for 2,700 members, whatever the load.
A reply's bytes are read or written about 17 times between the two sockets and the root's table. Gathering a report directly into its frame would save four of those, and was not built.

## The first run with 2,700 links

One run each, on 32 idle cores with 12 aggregators and replayed replies. Clients still took turns, so one root got each tick's queries and blocked its leaf to compose them.

| Faults | Answers/s at saturation | Aggregators' CPU ms an answer |
|---|---|---|
| None | 1,490 | 7.9 |
| 22 pausing silos, so every question gets a second answer | 850 | 13.5 |

These changes followed. Only the first was measured apart, in the table of costs.

| Cause | Change |
|---|---|
| A leaf reported 25 ms after any reply. Under load replies spread over 100 ms and more, so a batch took several reports, which added load. | The first report waits until replies pause. One report instead of four saves 4.3 ms a tick, without its frames. |
| Each second answer challenged the asker's silo. If that was offline or paused, the root challenged all 2,700. | A later batch with a quorum is the challenge. |
| Second answers were paced for 80 batches a second in the whole service, and every root now sends 20 | Two a tick for each root |
| Each root sent its saved ranges to every silo once a second, which by calculation is as many frames as all batches | 256 silos a second. A loss in the last few seconds goes unnoticed a little more often. |

## Fixed costs on separate machines

With 2,700 real silos and 30 aggregators on 15 replicas, the aggregators used 25.4 cores at 500 queries/s and 27.9 at 1,000, where they saturated. So nearly all of the cost was for each tick, and not for each query.
A frame took about 70 µs on those machines. At saturation there were 4,362 resends for 7,470 batches.

| Change | An aggregator's frames a second, by calculation for that run | Measured alone |
|---|---|---|
| Ticks of 100 ms above 1,024 members | Halves the 8,400 with silos, leaves and stores | Below |
| Heartbeats of a silo's links every 9 s | 1,800 to 600 | Within the noise below |
| A leaf that keeps reporting is pinged six times less often | About 800 to 130 | No |
| Late and second answers share the newest batch's fence read | A quarter of those with stores | No |
| A leaf's timeout follows the recent peak of most round trips. A broken link needs 0.5 s of proof at this size, not 0.15. | | No |

The last row is for the resends. Their cause was not traced. The likely one is a resumed silo, which confirms its challenge at once, while its replies wait behind its backlog and the leaf's delay of 0.1 s for late reports.

2,700 replayed links, 6 aggregators and 60 queries/s for 15 s, in rotation on 4 CPUs that other work shared. All runs nearly saturated those, so the latencies show only the direction.

| Variant | Aggregators' cores | First answer's p50, ms | Complete within 3 s |
|---|---|---|---|
| All changes | 1.79, 1.97 | 241, 374 | 100%, 100% |
| With ticks of 50 ms | 2.06, 2.03 | 546, 1,061 | 96%, 80% |
| With heartbeats every 3 s | 2.02, 1.98 | 547, 345 | 98%, 100% |

In one earlier pair at 40 queries/s, all changes together cut the aggregators from 1.98 cores to 1.59, but p50 rose from 401 to 583 ms while the machine was busier. [The second run on separate machines](national-runs.md#the-second-run) measures them together.
Two further cuts were not built: aggregators on machines without a store, so that a save reaches 5 stores and not 15; and processes that are only roots or only leaves.

## The tick of a small roster

A silo's wake-up costs about 0.8 ms whatever its batch holds. At 400 queries/s, silos took 0.79 of release 0.4.0's CPU time with ticks of 25 ms, and 0.54 with 50 ms.
The longer tick adds 12 ms to the median by calculation, so rosters of up to 256 members keep 25 ms.

Six real silos at 150 queries/s, with release 0.4.0 running at the same time on the same 4 CPUs of a busy machine. Cells are the first answer's p50 in ms, for each run or 5 s of one.

| Round trip, ms | 0.4.0 | Leaves |
|---|---|---|
| 0 | 44, 48 | 46, 50 |
| 40, through a proxy that had Nagle's algorithm on | 79, 73, 71 | 114, 97, 93 |
| 40 | 74, 72, 73, 73 | 79, 74, 76, 76 |

The second row looked like a slow leaf. It was the benchmark's proxy, which one link's steady stream of small frames exposed.
The remaining 2 to 5 ms are probably the second hop, and the [padding](batch-latency.md#the-release-tick) of a root's smaller batches. Six silos gain nothing from dividing the frames; 120 were not compared here.

## A partition's end

In `benchmarks.faults fail_replicas` with 9 silos, first answers held only 99.3% of the healthy silos while replicas were partitioned in turn. The likely cause: a leaf's links to roots resumed before its links to silos, which
were still in TCP's backoff. A leaf that was silent for 1 s is now avoided for 10 s more. The same scenario then had 99.99% and 99.95%, and its slowest answer took 0.63 s.

## The independent check

A model that had not written the tiers added five scenarios to `benchmarks.independent`: `aggregators`, `leaf-partitions`, `between-tiers`, `two-measurements` and `policies`.
A roster of up to 40 has one leaf, chosen by random keys, so each fault is repeated for every aggregator. The earlier `partitions` scenario cut only one, and so met the leaf in a third of its runs.

The 23 scenarios ran 46 times in all, with 3 to 12 silos, at load averages of 35 to 85 on 32 CPUs. They had 1,484 outages, 106,955 first and 8,609 second answers, and 7,918 retractions. **None broke P1 to P8.**
These runs span the following fixes, each of which has a unit test.

| Symptom | Cause | Fix |
|---|---|---|
| A second answer missed a silo that had resumed in time, if its leaf had died meanwhile | A resent section's `timeout_s` is what remains, and the silo subtracted the age of its first send again | The age counts from the leaf's `forwarded_at_s` |
| `quorum_not_met` after 2.5 s, while silos were cut off from their leaf alone: 11, 19 and 0 of about 1,500 calls | Only batches forwarded before the probe were resent. The others waited, and made their root look stalled. | All batches on that link are resent. Six runs then had no refusal, and no call over 1.02 s. |
| `wait_for_missed` took up to 3.35 s | A read without a response waited for the first pong after its deadline | Only a link with a backlog extends it |
| After a coordinator's restart, every `wait_for_missed` searched again | The client used the newest health report, which was that coordinator's first, with every aggregator down | It uses the best link's |

Of 13 removed or altered safeguards, seven failed none of the tiers' unit tests: batches of two askers or two rosters, repeated revocations, and boots in split or partly repeated reports. `test_leaf_guarantees.py` now fails for each.

Once, 280 real silos of about 15 documents sent compact replies, through three leaves. Holders, references, four pages, `excerpt_silos` and `exclude_exhausted` were right. 48 answers beside other members' hits equalled those asked alone;
timing was not compared. At 12 queries/s, each aggregator's pause and death refused none of 389 questions, and the slowest took 0.37 s.

## Slow is not dead

With 44 aggregators on machines that lost 5 to 45% of their CPU time to other guests, 8,000 batches caused 11,500 resends. Silos got 2.8 times the frames that the ticks needed, and the service collapsed at 500 queries/s.
Each root decided alone, by its own delayed clock, which leaves and links had failed. Every difference between roots then split a leaf's batch, and each part had its own reports.

| Decision | Before | Now |
|---|---|---|
| A process's job | Both | Above 256 members, 40% of each replica's are only leaves. It is only a routing hint, so either kind can still do the other's work. |
| A slow leaf | Each root avoided up to half of the leaves | Roots vote in their pings, and the leaf publishes the result. One in eight is avoided at most. |
| A silent silo | 0.3 s after the root's send | 15 ticks without any response at its leaf, which tells all roots |
| A broken link | A timeout after the silo's confirmation | The leaf must also have answered two later pings, so it has read its sockets |
| Roots that differ in a silo | A batch and its reports for each set of silos | One batch, and one report for each root |
| A slow silo's replies | A report every 0.1 s for each of 25 open batches | Roots say which batches are still urgent. The others get one more report, and those share a frame. |

Together these carried 1,000 queries/s [on separate machines](national-runs.md), with 2 refusals in 114,858 and a p99 of 545 to 756 ms at a root's or leaf's pause or death. They were not run apart there.
Resends fell to 1,624 for 26,023 batches, which includes those four faults and a provider's outage. The next run had 481,629 for 35,093, and collapsed, with several machines at 50% steal.

A starved silo confirms a challenge on its idle link while its batches are stuck. Each such verdict resent all 25 open batches, at every root and at another time. So the ordering of pings was not enough:
it proves that the leaf has read its sockets, and not that the silo has. Above 256 members these rules were added, together.

| Rule | Cost |
|---|---|
| Silence for 1.5 s, a confirmation within 0.3 s, and 1 s more | With the next rule, a broken link takes up to 5 s to replace |
| All roots decide at the same time, every 2 s | |
| An answered batch is not resent for a link | If the link is broken, its second answer also misses that silo |
| One of 12 or more leaves gets 0.7 s, and is then avoided for 10 s | A paused leaf is replaced 0.5 s later |

In the replay, with 3 leaves, 6 roots and 120 queries/s, a tenth of the silos were made to hold their batches for 1 to 4 s and to confirm within 0.8 s. One run of each:

| | Resends | Verdicts on links | Reports | A root's CPU | A leaf's |
|---|---|---|---|---|---|
| Before | 79,365 | 22,769 | 715,572 | 30% | 63% |
| After | 111 | 1,210 | 87,337 | 17% | 43% |

With 2 of 12 leaves stopped half of the time, for 50 to 450 ms, nothing was resent, every answer was complete, and the worst 5 s had a p99 of 450 ms at 100 queries/s.

Removing the root's own challenges was a mistake: a root whose silos had let its last batch expire stayed stalled for good. An idle root now challenges them.

## What each change gained

`python -m journal.experiments.fan_out_share RECORDING leaf|root` runs one aggregator's share of 2,700 members and 1,500 queries/s, with 22 leaves and 33 roots, over real links and without composition.
One silo in 120 pauses, and 5% are 0.2 to 2 s behind. Cells are for 100 ms, in three alternating runs on a busy machine. Each row adds to the one above.

| Change | A leaf's CPU ms | Its frames | Its MB | A root's CPU ms |
|---|---|---|---|---|
| Separate jobs | 22, 27, 27 | 247, 304, 300 | 5.9, 8.1, 8.1 | 30, 25, 28 |
| [Excerpt slots](report-size.md), and one update of a batch for several reports | 30, 26, 27 | 307, 313, 294 | 6.3, 6.4, 6.2 | 33, 31, 26 |
| Late replies held, and small reports joined | 29, 26, 28 | 247, 250, 256 | 5.8, 5.7, 6.0 | 24, 22, 22 |
| One timer for all late silos; no clock system call for each frame | 29, 24, 26 | 253, 235, 270 | 5.5, 4.8, 5.9 | 18, 16, 17 |

The leaf's very first run sent fewer bytes than the load implies, for a cause that was not traced. The last row also has smaller plans.

That benchmark missed a leaf's largest cost. On separate machines, roots nearly always differed in a few silos, so each got its own copy and selection of slots. Reports took 57% of a leaf's time.
The leaf now marks those rows in one shared report. With such roots in the benchmark, it took 44 ms before and 29.5 after, in one run each.

## Phases

In the run that carried 1,000 queries/s, the machines were half idle, and still a root's first reply took 154 ms over a round trip of 40. One tick made every stage a burst, and 13% of the sections missed their leaf's tick, which cost them 100 ms.

| Option | Bursts | A late section | Cost |
|---|---|---|---|
| A phase for each leaf | Smaller | 100 ms | Every query waits for the last leaf, so for a whole tick more |
| Ticks of 50 ms | Half | 50 ms | Twice the sections and reports, and roots were already 60% busy |
| Two phases of roots, and leaves that send in both | Half | 50 ms | Twice the frames with silos. A leaf took 34, 38 and 40 ms, against 23, 28 and 31. |

Two phases were built, in commit `98bd8d19`, and **deleted**. On separate machines neither they nor shorter ticks beat one phase of 100 ms. That run collapsed from resends, so it did not show their gain on quiet machines.

A root still sends from the tick's timer itself, and ahead of a composition that starts within 20 ms of it. That was not measured apart.

## What remains

- In a profile of a leaf, the kernel took 20%, copies and allocation 18%, the cipher 9% and the interpreter 42%, spread over about 20 calls for each frame. So it is within about twice the cost of its sockets, cipher and copies.
- A root stores each report into scattered rows of a table that has left the cache, which is a fifth of its time without composition.
- Up to 256 members, the logic of a tick takes 1.5 to 1.9 ms, where it took 1.4 to 1.6 (`leaf_costs 120 3 3`).
- A starved leaf of a small roster delays all calls for about a second, until three late pings and the vote replace it.
- If `wait_for_missed` times out and returns the first answer, a later call can still return a second one.
- In one of three runs that killed every node, 2 calls got `overloaded` instead of `unavailable`. A restarted coordinator knows of no outage, which is the likely cause; that was not traced.
