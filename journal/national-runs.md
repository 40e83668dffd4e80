# The national target on separate machines

## The question for the first run

On one 32-core machine, 400 real silos and 2,700 replayed links each fill the CPUs, and the silos' release logs fill its one disk. 2,700 real silos need about 180 GB and, by extrapolation, 190 cores.
So that machine cannot say: **with 2,700 real silos, 40 ms round trips and 96 cores for the operator, do leaves and roots carry 1,000 queries/s within 500 ms, and if not, what limits them first?**

The smallest set of machines that answers this has the operator's 96 cores, 24 for the clients, and 288 for the silos, at 75 to a machine. With fewer silos, neither a root's work for each answer nor a machine's bytes would be the target's.

## The first run

Commit `dbc78113`, one run of each. 55 virtual machines: 15 replicas of 6 cores with two aggregators each, three coordinators, and 36 silo machines. The silos held 6.7M documents, a two-hundredth of the target's, and at least 500 each.
They were 40 ms from the operator, and the clients were beside it. The load was the national mix with its bursts, 13 offline and 22 pausing silos, and cold clients. The machines' tunnels use their cores, and their speeds differ by up to a factor of two.

| Queries/s between bursts | 1,000, for 40 s | 500, for 35 s |
|---|---|---|
| First answer's p50, and p99, ms | 2,451; infinite | 741; 2,020 |
| Refused | 7.9% | 0 |
| Right and complete within 3 s | 6.6% | 86.7% |
| Busy cores: 30 aggregators; 15 stores; silos | 27.9; 9.4; 164 | 25.4; 9.4; 127 |
| Batches that were sent again | 4,362 of 7,470 | 811 of 9,813 |
| Violations of P2 to P5 | 0 | 0 |

**The target was missed, and the limit is the fixed cost of a tick.** Halving the load saved the aggregators 9% of their CPU time, and the stores none. About 40% of a replica machine's busy time was the kernel's.
By count, and not by a profile, an aggregator handled 12,000 frames a second: 3,600 with its silos, 2,400 with other aggregators, 2,400 with the stores, and 1,800 heartbeats. Only the first falls with more aggregators.

- The guess that bytes would bind first was wrong. It had chosen 15 replicas, and so 15 stores for every save and fence read.
- In saturation, roots took slow leaves for silent ones, and their repeats added load.
- A cold start after killing every process took 38.6 s, of which the stores' verification of their disks took 30. Page caches were warm.
- The provider's outage, the widely held account and an aggregator's death were not run, since the load alone missed the target.
- The checker marked six answers of the first run and four of the second as wrong: four lacked a holder, and six had an irrelevant excerpt. They were not examined, and their histories are lost.

## The question for the second run

[Longer ticks, fewer heartbeats and shared fence reads](leaves.md) should cut an aggregator's frames from 12,000 a second to 4,500. One machine cannot confirm that, because its replay saturates first and its system calls are cheaper.
**With the same operator machines, do the aggregators now carry 1,000 queries/s, and what limits them next?** The silos had room, so 30 machines run them.

## The second run

Commit `019b5552`, one run of each, in this order. 30 machines ran the silos, and the load was that of the first run.

| Queries/s between bursts | 1,000, for 40 s | 500, for 35 s | 500, for 110 s, with four events |
|---|---|---|---|
| First answer's p50, and p99, ms | 2,247; infinite | 466; 848 | 1,187; infinite |
| Refused | 8.6% | 0 | 2.0% |
| Right and complete within 3 s | 21% | 99.98% | 59% |
| Busy cores: 30 aggregators; 15 stores; silos | 27.1; 9.7; 152 | 19.7; 8.0; 87 | 23.4; 9.0; 112 |
| Batches that were sent again | 4,760 of 6,381 | 0 of 7,959 | 1,048 of 17,515 |
| Violations of P2 to P5 | 0 | 0 | 0 |

**The aggregators do not carry 1,000 queries/s.** The changes cut their CPU time at 500 by 23%, far less than the count of frames predicted, so frames are not the whole fixed cost.

- At 1,000 the aggregators' processes were saturated, while the replicas' machines used 2.3 to 2.9 of their 6 cores. More aggregators on those machines were not tried.
- Resends still start with saturation, and add to it. The aggregators together sent 1.6 to 1.7 MB for each query.
- The pausing silos gave every query at 500 a second answer, which doubles the saves.
- The worst 5 s had a p99 of 2.3 s at an aggregator's pause, and 2.8 s at its death, with 14 refusals. Both fell in a burst. After the widely held account, p99 was 9 to 10 s until the provider's outage began.
  It was back at 0.6 s, 33 s after that began. Four other questions and one fetch of files fell within this run.
- One question of the first column lacked a holder in both of its answers, and also without overload. The generator had planted the pattern in a record that mentions a subpoena, in a sentence that starts with "The casino memo",
  and the `back_reference` rule withheld that sentence. So the checker expects a sentence that the disclosure rules deny. The first run's four such answers may have had this cause.
- Two answers of the first column, 4 of the second and 12 of the third had an irrelevant excerpt. The one that was read listed only possible matches.

## The question for the third run

No run has a profile, and one machine's system calls are too cheap to predict these machines'. **Where does the time of a query, and of each process, go at full size?**
The code is unchanged but for its histograms and [a sampler](experiments/service_profile.py). The operator's 96 cores are now 11 replicas with four aggregators each, which also shows what more aggregators on a machine gain.

## The third run

[The breakdown](time-breakdown.md#before-this-round-of-changes) has the results. The guess that more aggregators would help was wrong: 44 collapsed at 500 queries/s, which 30 had carried, although the hosts were also noisier.
The first attempt failed to start, because the sampler interrupted itself while it logged. That was a fault of the instrument, which a rehearsal with 12 silos had not shown.

## The question for the fourth run

Roots and leaves are now separate processes, slow silos cause no resends, second answers hold only the late replies, and three stores serve 11 machines. One machine has neither these machines' steal nor their network.
**Does the service now carry 1,000 queries/s without collapsing, and which phase is then the longest?** The silos get 45 machines, so that a machine that loses 40% of its CPUs can still keep up.

## The question for the fifth run

The machines wait for each other's bursts, and a shorter tick trades those for more frames, whose cost only these machines show. **Which tick gives the lowest p99, and do starved silos now catch up within 3 s?**
The instrumented build changes its tick every 20 s by the wall clock, so that all variants meet the same machines and one burst each time. Five stores replace three, since a save then survives two stalled machines.

## The fifth run

Commit `c8f1cd88`, 150 s at 1,000 queries/s without events. **It collapsed at the first burst and did not recover:** p50 was 2.0 s, 14% of the calls failed, and 4% were complete within 3 s. A cold start then took 26 s.

| Roots' tick, ms; phases | p50 between bursts, ms, in each of its windows | In bursts |
|---|---|---|
| 100; 1 | 1,145; 836 | 2,875; 909 |
| 100; 2 | 458 (before the collapse); 1,200; 2,255 | 2,817 |
| 62; 1 | 1,412; 1,247 | 735 (the first); 2,676 |
| 71; 2 | 1,741; 1,725 | 2,247; 2,822 |

So the question about the tick has no clean answer: each window inherited the backlog of the one before. Rotating variants within one run was a mistake, since overload outlasts its cause.
The hosts were also far noisier than before. The median silo machine had 12% steal, and one of the operator's had 47% throughout.

It did find a hard case. Roots made 481,629 resends for 35,093 batches, each for a few silos, and recomputed their routes all the time. Silos got twice the frames that the ticks need, but only 1.2 times the queries.
Bulk lookups were held by their clients for up to 60 s, while investigators' questions took 0.9 s at p50.

## The question for the sixth run

Resends now have a bound, and the tick is 100 ms again. **On machines that the operator has to itself, does the release meet the target, under all six events?**
The cluster has spare machines. A short CPU load measures each machine's steal, the operator gets the quietest, and the noisiest are dropped. The build has no sampler.

## The sixth run

Commit `b7322318`. Of 68 machines, seven with 38 to 71% steal were dropped, and the operator got twelve with 0 to 11%. That did not last: in the second load, its worst machine had 26 to 54% in every 5 s. So the question stays open.
[The breakdown](time-breakdown.md#with-bounded-resends) has the phases, and [another entry](third-release-performance.md#2700-members) the results.

- Without events there was no resend and no refusal, on hosts about as noisy as the fifth run's silo machines.
- The widely held account adds 270 queries/s to a burst. It and the provider's outage were the only windows with refusals. Both had heavy steal at the operator, and roots gave up leaves 437 times in the run. Which fault caused which refusal was not traced.
- A leaf's pause had a p99 of 1.7 s and its death 1.2 s, against 0.7 and 0.5 in the fourth run. Here both fell in a burst, and there neither did. The longer timeouts that ended the resends add to it.
- Two questions about a company failed the check, in both of their answers. Their full matches were all right. By the checker's rule, one of about 140 possible matches of similar names then had no reason.
- 42 answers of 420,000 had a possible match whose excerpt shares no word with the question.
- The cold start was not measured again. The first machine checked the histories for longer than the others waited for it, which the benchmark now prevents.

## The question for the seventh run

Leaves now report most of their silos early and send a stalled batch at once, roots give up fewer leaves, and the load generator no longer saturates on the widely held account.
These were tuned on a model and a replay, which have neither real silos' bursts nor these machines' steal. **Which events still miss their targets at full size, why is an answer then incomplete, and where does a real root's CPU time go?**
The build has the sampler. The machines are those of the sixth run, with one more for the clients.

## The seventh run

Commit `f2449c29` with the sampler, on the machines as they came: the median one had 7 to 11% steal, and the worst 40 to 60% in most 5 s. One load of 165 s at 1,000 queries/s, with all six events.
**p50 was 332 ms and p99 711 ms, against 444 and 2,720. None of 187,909 calls was refused, and 99.35% were right and complete within 3 s, against 82%.** No guarantee was violated.

| The 10 s after | p99, ms | Incomplete answers |
|---|---|---|
| A root's pause; its death | 598; 579 | 489; 1 |
| A leaf's pause; its death | 609; 517 | 223; 0 |
| The widely held account | 1,279 | 207 |
| The provider's outage | 1,101 | 1 |

- The guess that the service was overloaded in the sixth run's last two events was mostly wrong: on a replay, the load generator's own processes saturated, by grading 810 holders, by full garbage collections and by redialing a dead coordinator. The hosts were also quieter this time, so the gain is not the changes' alone.
- Most 2 s without a burst had a p99 of 400 to 470 ms. The tail is in bursts that coincide with steal.
- Of the incomplete answers, 1,012 lacked a silo, 184 were late, and about 50 had a possible match whose excerpt shares no word with the question. Most of the first kind fell into the two pauses.
- A root was 38% busy. Receiving and storing reports took about 30% of that, composition 16%, and supplements 6%.

## The question for the eighth run

The operator's machines were half idle, and [a model](leaf-timing.md) says that 74 aggregators on them would cut p99 by 70 ms against 50. The model has no shared cores, and more aggregators once made things worse.
**Which of the two is faster on the same machines, and does the release then meet the target under all six events?** Each gets its own start and a load of 60 s without events. The faster one gets the events. The build has no sampler.

## The eighth run

Commit `bcb1329d`, on the machines as they came. One run of each, in this order, at 1,000 queries/s. [The breakdown](time-breakdown.md#with-early-reports) has the phases.

| Leaves; roots | Load | p50; p99, ms | Refused | Right and complete within 3 s | Aggregators' cores |
|---|---|---|---|---|---|
| 22; 28 | 60 s | 329; 646 | 0 | 99.72% | 16.9 |
| 28; 39 | 60 s | 341; 661 | 0 | 99.67% | 21.4 |
| 22; 28 | 165 s with six events | 325; 629 | 0 | 99.66% | 17.0 |

- **The model's gain from more aggregators did not appear.** The second row had 67, not the model's 74, because machines with a store ran five. Its clients also had more steal, and a send lag of 76 ms at p99 against 24. A root's busy time barely fell, from 39 to 37%, so most of it is not its share of the queries.
- Every event's p99 met its target. The whole run's p99 and its completeness did not.
- 16 answers of the last row had a possible match whose excerpt shares no word with the question, against 51 in the seventh run. A later fix keeps the matched word in the smallest excerpts, and did not run at this size.
- A cold start after SIGKILL took 19 s, with warm page caches.
- Ten minutes of the machines were lost to the benchmark. `down` had no barrier, so the likely cause is that fast machines' next command connected to its listener, and the rest waited forever. Every command now starts with a barrier.

## The question for the ninth run

The eighth run's histories are lost, and its build lacks this release's fixes, among them a first answer's wait for a paused leaf's silos.
**Where does the time go now, and why is each incomplete answer incomplete?** The 646 of the eighth run were never traced one by one, and one machine has neither their steal nor their bursts.
The machines and the load are those of the eighth run. The build has the sampler, and the histories are kept.

## The ninth run

Commit `8cd5df74` with the sampler, at 1,000 queries/s with six events. [The breakdown](time-breakdown.md#before-the-half-ticks) has the phases.

**The first load collapsed at the coordinators, whose one machine lost 37% of its CPUs.** For all of its 165 s, 66% of the calls were `unavailable`. 2,700 cold clients gave up their connections before a coordinator had accepted them, and dialed again:
the listeners overflowed 634,475 times. The provider's silos, which ask a coordinator for the directory, took up to 104 s to return. Eight earlier runs had been lucky with that machine.

With that machine replaced, 140 s had **a p50 of 332 ms and a p99 of 875 ms. One of 159,194 calls was refused, and 99.27% were right and complete within 3 s.**

| Incomplete answers | Cause |
|---|---|
| 1,119 were late | Nearly all followed the widely held account. Client processes with 150 small members each fell up to 2 s behind. |
| 33 lacked a silo in a leaf's pause | That silo paused too, within 0.5 s of the question |
| 17 lacked a silo otherwise | In 9, the first answer took about 1 s and a paused silo resumed after 2.4 s |

The guess that the tail was the service's was mostly wrong: 6.3% of the calls took over 500 ms, but only 1.5% did inside a root.
Late sections rose from 6% to 13% between the two loads, on the same aggregators. Drifting clocks are the guess; their offsets were not read.

## The question for the tenth run

In the ninth run a batch's delay followed the bytes through the operator's machines, which were 40% idle. **Is a machine's rate of bytes limited for each machine, or for each core?** Two machines each of 2, 4 and 8 cores answer that, and decide the layout of the operator's 96 cores.
Then, at full size: **do ticks of 50 ms, hedged leaves and cheaper clients meet the target, and what does the tick gain by itself?** Only these machines have the bursts that it should halve.

## The tenth run

Plain TCP carried 214 to 424 MB/s each way at once between machines of 8 cores, 72 to 164 with 4 cores, and 99 to 215 with 2. Two of the 4-core machines had 50% steal, so that decided nothing, and the layout stayed.

Commit `2957b563` with the sampler. One load of 140 s with six events for each tick, in this order, on the same machines. The load now grades its answers after it has ended.

| Leaves' tick | p50; p99, ms | Refused | Right and complete within 3 s | Healthy silos in a first answer | Cores: silos; aggregators | Worst steal at the operator |
|---|---|---|---|---|---|---|
| 50 ms | 318; 1,117 | 0 | 93.86% | 95.9% | 145; 29 | 39% |
| **100 ms** | 315; 551 | 0 | **99.94%** | 99.5% | 109; 23 | 3% |

- **The shorter tick lost.** Quiet windows gained about 20 ms at p50 and 40 at p99. But three starved silo machines fell seconds behind, and roots and leaves had no slack for a burst. The steal differed, so the whole gap is not the tick's.
- A leaf's pause cost a p99 of 441 ms against 895, and 4 answers over 500 ms in the roots against 576. The widely held account had 424 against 1,787. The caller now waits 16 ms longer than the root at p50, against 31.
- Late sections fell from 13% to 0.8%, since ticks follow the aggregators' median clock.
- Of about 2,100 answers that took over 500 ms in a root, 1,541 fell into the first 1.3 s of the provider's outage. So did 72 of the 88 incomplete ones, with the 4 s before it.
- A cold start took 31 s. The provider's slowest silo was ready after 25 s.

## The question for the eleventh run

First answers no longer wait for a mass of silent silos, and a leaf sends as soon as it has every root's section. Both have run only in a model, which was wrong about the tick.
**Does the release now meet the whole target, in each of several loads?** One load proves little, since the steal differs between them. The build has no sampler.

## The eleventh run

Commit `2e6e6c75`, on the machines as they came. One silo machine lost about 60% of its CPUs throughout. The loads ran in this order, each but the first after a cold start, of 23 to 34 s.

| Load | Variant | p50; p99, ms | Refused | Right and complete within 3 s | Steal at the operator, median machine (worst 5 s) |
|---|---|---|---|---|---|
| 165 s, six events | | 338; 1,171 | 3 | 85.4% | 9% (40%) |
| 57 s | No early send | 318; 500 | 0 | 99.52% | 7% |
| 57 s | | 317; 529 | 0 | 99.80% | 6% |
| 57 s | No early send, and no hedge | 317; 507 | 0 | 99.98% | 4% |
| 165 s, six events | | Lost | | Lost | 5% |

**The target is not met.** The first four loads had no wrong answer and no violation. The machines were given back before the last load's check had ended, so only [its roots' phases](time-breakdown.md#with-hedges-and-aligned-clocks) remain: 1.5% of its answers took over 500 ms there.

| Incomplete answers | Cause |
|---|---|
| About 12,000 of the first load, and 411 of the next two loads' 440 | They lacked the largest silos of the starved machine, which was 6% idle. In bursts those fell over 2.5 s behind. |
| About 14,000 of the first load, in the 14 s after the provider's return | They lacked 80 to 165 healthy silos of many machines, which is about one leaf's share. The busiest leaf was 90 to 98% busy, and roots gave up leaves 37 times. A restarted leaf that serves during the handshakes of all silos is the guess. **It was not traced**, and the tenth run did not show it. |

- The early send and the rule for silent silos gained nothing that the caller saw, and were deleted. The release's fan-out is therefore that of the tenth run's second load.
- The variants' differences are within the hosts' noise. In the third load, one stall caused 106 resends and 600 slow answers.

## The question for the twelfth run

**Why were one leaf's silos missed for 14 s after the provider's return?** The tenth run did not show it, and one machine cannot hold the handshakes of 2,700 silos.
The build logs each root's unanswered silos by leaf, and each aggregator's state four times a second. The outage is repeated in several short loads.

## The twelfth run

Commit `c54343a6` with those logs, at 1,000 queries/s. Two loads of 170 s had seven outages of the provider. The first had no wrong answer, and 88.3% complete ones; one of the operator's machines had up to 64% steal. The second was not checked.

- **No return showed the 14 s.** The returning silos' machines were 0% idle for about 7 s, with 61 processes starting on 8 cores, and the last silo was back after about 8 to 16 s.
- A leaf that shared one CPU with two busy loops showed the same signature: 313 batches of all roots lacked its silos. It was avoided only after 5 s.
- So did the two leaves of a machine that had 48% steal and retransmitted 9% of its segments. One of them was never avoided, because two other leaves were.

[The bug's entry](bugs/overdue-leaf.md) has the causes.

## The question for the thirteenth run

**Does giving up an overdue leaf keep second answers complete, and does it start no storm?** Loads with and without the rule alternate, and the same three leaves are starved in each.

## The thirteenth run

Each root avoided the leaves that it found overdue for 10 s, without a vote. Three of the operator's eleven machines had 28 to 47% steal in the first load, and two had 32 and 39% in the second.

| Load of 62 s | Result |
|---|---|
| With the rule | It collapsed twice: 36% complete, 3% refused, and 14,500 resends. Roots disagreed on four leaves, and the starved one found no place. |
| Without | 6,600 resends. For 12 s, a starved leaf and the two of a stalled machine were in use, while leaves with late pings were avoided. It was not checked. |

The hosts differed too much to blame the rule alone, but it was replaced by a vote. The second load showed that the order of the slow leaves is the main cause.

## The fourteenth run

**Does the vote do it?** Commit `da19ec3d`'s aggregators, on quiet hosts: the median machine had under 1% steal. The loads alternate, each after a cold start, and each has a provider's outage.

A leaf that shared a CPU with busy loops kept up on these hosts. In eight such loads at 700 and 1,000 queries/s, no batch lacked eight healthy silos, with or without the rule.
Six were checked, with no wrong answer and no refusal: with the rule 99.32 and 100% were complete, and without it 99.94 to 99.999%. The 99.32% was the first load after the import.

So two leaves were stopped for 44 of every 50 ms, for 9 s each: one in a burst, and one in a burst while the restarted leaves were joining. These loads have 46 s at 1,000 queries/s.

| Load | The rule | Batches that lacked a stopped leaf's silos | p50; p99, ms | Refused | Right and complete within 3 s |
|---|---|---|---|---|---|
| 9 | With | 0 | 295; 525 | 0 | 100% |
| 10 | Without | 329 | 306; 1,424 | 1 | 89.8% |
| 11 | With | 0 | 298; 553 | 0 | 99.94% |
| 12 | Without | 517 | 320; 562 | 0 | 65.8%, mostly for the next reason |

None had a wrong answer. That is two loads of each, and the final rule never ran on contended hosts beside the old one.

**The last load showed another limit.** The four running stores were 96% busy from the provider's return to the load's end, and about 25 silos at a time waited for a reservation beyond their deadline. The last silo was back after over 20 s.
The stores had reached 85 to 96% for one interval of 5 s in the earlier loads too. By then they held 45 GB each, and the returning store needed 39 s to check its log. No profile shows what the others did.

## The question for the fifteenth run

**What do the stores do while they are saturated by a provider's return?** The build has the sampler, and the outage is repeated so that the ledgers grow.

## The fifteenth run

Commit `6c48b269`, with up to 67% steal. Four returns in a load of 170 s took the median store to 73 to 80%. One more, after eight cold starts, took it to 83% for 5 s. **The saturation did not recur, so its cause is unknown.** Neither load's answers were checked.

The profile of a return is flat: syncs are 22%, replies 14 to 21%, and handshakes 4 to 6%. Only one cost grew with the number of boots. Listing a member's extents walked all earlier members' streams, and rose from 2 to 7%. It now starts at that member's first.
The saturated load also had stores with 45 GB, disks over 80% full, and investigators who had asked in eleven earlier loads. This run had none of those.
