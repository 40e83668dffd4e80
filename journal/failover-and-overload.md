# Failover and overload

## Problem

A request is encrypted to one aggregator's boot key, so the coordinator cannot retry it elsewhere. The client
must notice a dead, paused or cut-off aggregator or coordinator in time to be answered within 3 s. It must not
mistake overload for a fault, because a retry costs 120 searches and is charged again.

## Transport

| Option | Why not |
|---|---|
| An HTTP request per question, with a 500 ms timeout | `wait_for_all` legitimately takes 2.5 s, and thousands of calls need thousands of sockets |
| The coordinator reports dead aggregators | It cannot report its own pause |
| **One WebSocket per aggregator, with end-to-end pings** | |

A cut-off aggregator still answers pings, so the pong says whether its batches reach quorum and are saved.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| A CPU-starved aggregator gave latencies of 8 s and refusals after 8.5 s | Requests were decrypted as they were read, so the backlog sat in socket buffers, unseen by admission control. Pings queued behind it and clients hedged. | Read everything at once, stamp it, and decrypt in 20 ms slices |
| One below quorum at 400 queries/s: 218 of 2,422 refusals said `overloaded`, and the slowest took 3.7 s | Clients hedged to aggregators that were equally stuck, which tripled the load | Hedge only to a healthy one |
| `overloaded` at 55 queries/s, with exactly a quorum and one silo paused for 1 s | The batch window stayed closed for 0.7 s and shedding began at 0.6 s | The window opens after 250 ms without any reply |
| `wait_for_all` answers after 3.1 to 4 s | A failed-over query shared a fresh query's 2.5 s deadline | Such queries are batched by remaining time |
| 2,992 of 6,000 calls from 2,000 sequential callers were refused | The client shed on queue delay alone | It sheds only when the number of calls grows as well |
| After a partition healed, 3,324 silo replies were missing in 4 s | Clients returned to an aggregator that had a quorum but not all silos | Prefer the aggregator that reaches the most silos |
| One question with a 300-word name stopped all replicas | A position overflowed a byte, the exception ended the scheduler, and failover delivered the question to the rest | Bound the phrase, and fail only the batch |
| A 2,000-word question blocked the loop for 20 to 34 ms | Planning is Python | Long questions get a quarter of the loop, round-robin by asker |

The first version was wrong in the same way several times: it read slowness as a reason to send more.

## Second version

Figures are from 120 silos of 1,000 documents on 10 CPUs of a VM whose steal time moved between 0 and 20%. Each is
one run unless several are listed, so small differences mean nothing.

### Dropped messages

A coordinator that dropped a message but relayed pings made the query fail after 10 s.

| Option | Why not |
|---|---|
| Ask again after a fixed time | Every slow request is doubled exactly when the service is overloaded, and `wait_for_all` is slow by design |
| Resend the same ciphertext | A dropped response would have to be cached in the enclave |
| List the pending requests in the pong | The coordinator that drops can forge it |
| **Ask the aggregator, through the other coordinator, which ciphertexts it is not processing** | |

Pings before and after the question flush what is in transit. A false report only adds an attempt, because the first is
not abandoned. With a second coordinator, all 3,485 queries were answered, the slowest in 647 ms. With only the faulty one,
which mishandles a fifth of all messages, 3 of 2,365 failed, against 243 of 2,616 before. An aggregator now also ignores
a replay of a request in progress, since its authentic refusal could overtake the answer.

### Two replicas cut off behind the coordinators

An aggregator learned that it was cut off only from its own queries, so each cut-off one cost a request 0.7 s in turn. On one
machine the first partition refused 24 queries. Stores now send heartbeats, so an idle aggregator knows within 0.5 s
and refuses at once without charging. That alone gave no refusal in 22,472 queries at 250 a second; later runs had none in 35,434 and 36,434 at 400.

Two of those runs had only 97% of silos. The first guess, stale connection marks in the harness, was wrong; stale
connection *tracking* made later partitions cut only 10 to 23 silos. That accident showed a real weakness: clients stayed with such an
aggregator until its links timed out after 10 s. A silo that is 2 s overdue now counts as disconnected. That gain was not measured.

### `wait_for_all`

One client with a silo paused for 2 s had 800 requests outstanding and a window of 512, and refused 1,407 of 13,595.
A larger window would let a burst overflow the aggregator. The window exists to bound *queued* requests, so the pong now gives the queue's
age, and a request that has passed a short queue returns its slot. No query has been refused since.

### Quick refusals

822 queries/s were offered to a service on 3 CPUs. Only the slowest refusal had been reported, which hid that the *median* took 2.7 s.

| Change, cumulative | Refusal p50 / max, ms | Answers/s | p50 at 219 queries/s afterwards, ms |
|---|---|---|---|
| One timer enforces the deadline; recent overload names the cause | 2,720 / 3,496 | 315 | |
| The batch queue predicts its wait; no late wait under overload | 2,788 / 3,016; 2,805 / 3,032 | 288; 297 | 913; 755 |
| The intake queue stays short after an overflow; no second long queue | 529 / 2,901 | 391 | 497 |
| Slow saves do not spread load over shared CPUs | 627 / 2,934 | 475 | 112 |
| Accept all waiting connections at once | 574 / 2,852 | 473 | 101 |

The second row was a wrong guess about which queue was standing. Tracing each attempt showed requests waiting 1 s to be decrypted, being
dropped, and repeating that at the next aggregator. The next trace showed connections that never opened: uvloop accepts one per loop
iteration, and a starved aggregator's iterations are long. Requests that are admitted and then miss the deadline are still refused
only at 2.8 s, and a refusal before decryption cannot be fair.

Ignoring slow saves exposed another case: preemption kept a saturated aggregator near 75% of a CPU, below the 87% at which it
sheds traffic. It now also sheds when requests wait 150 ms for its loop while it uses over 60%. At 500, 650 and 800 queries/s,
p50 fell from 737, 879 and 927 ms to 130, 217 and 623 ms, and refusals at 800 from 724 to 4. Steal time also fell, from 5% to 2.5%.

### Client CPU and cold routes

A request had a task, a timer and an `asyncio.wait`. Its first attempt now runs in the caller's task, and one 50 ms timer reviews
all requests. With a stub attempt and 10 routes, alternately: 55.9, 54.1, 55.8 microseconds before, and 17.9, 17.9, 15.8 after.
So routing was never most of the SDK's cost: a generator with one client went from 1.09, 1.11, 1.09 to 0.99, 0.97, 0.96 ms
a query, session keys included. Its profile is flat: expanding the answer, the send call, and generating the question take 12 to 13% each.
One such process sent 2,000 queries/s to 12 silos, at 0.45 ms each. Busy routes are pinged every 200 ms instead of 100.

A failover used to begin by connecting and verifying evidence, which delayed a generator process's sends by up to 150 ms. A client
now verifies one route to every aggregator in the background. That costs a coordinator one connection per client and aggregator.

## Third version: more load than one aggregator takes

120 silos of 1,000 documents on 20 CPUs, with `concentrates_load`. Other work used between 0 and 12 other CPUs, which moves every
figure, and each is one run.

### A load step saturated one aggregator after another

At 800 queries/s, every phase of the fault campaign began with 4 s of latencies near 1 s, while half the CPUs were idle. A failover
and a returning replica did the same. A trace of each 250 ms sample showed why: a saturated aggregator uses only 0.89 to 0.95 of a CPU, so
against a target of 0.87 its share took 3 s to halve. Its intake queue was empty, so the rule for preemption never applied. Its timers,
though, fired 60 to 150 ms late, against 0 to 50 ms otherwise.

| Change | p99 with no fault, from idle, ms |
|---|---|
| None | 228 and 434 at 800 queries/s; 1,201 at 1,000 |
| Loop lag counts as full utilization, unless the backlog shrinks (not kept) | 724 and 378 at 800; 716 at 1,000 |
| Instead, the decrease grows with the lag and is then held for 0.7 s; clients spread for 4 s when an aggregator fails or returns | 1,147 at 800, with 5% steal time |
| Also, an aggregator that sees its request rate triple asks clients to spread | 232 and 218 at 800; 225 and 218 at 1,000; 567 at 1,200 |

Faster feedback was the wrong guess: a sample, a ping and the lag itself take 0.7 s, in which the backlog is already there. Only counting
arrivals is early enough. The slow start after a failure was not measured alone; with the second change, p99 while replicas restart
fell from 1,250 to 675 ms.

Spreading has a cost where CPUs are scarce. On 6 CPUs, a step to 196 queries/s had a p99 of 948 ms, because three aggregators sent small
batches. Clients now spread only for a surge above 480 queries/s, or if an aggregator was already shedding. The higher threshold detects a step later.

What remains is the policy itself. The first aggregator runs at 87%, so any disturbance queues, and the 250 ms grace period comes on top.
With `--spread-load` the same 800 queries/s had a p99 of 96 ms, and used 60% of the CPUs instead of 48%.

### Retries during an outage

With all disks full, each request asked every aggregator 9 times in 2.5 s. At 800 queries/s that overloaded them, and 79% of the
refusals said `overloaded`, which hid the cause. A request now repeats a round over unhealthy aggregators only after 1.5 s, and relies on pings
to see a recovery. The share fell to 15%, and the client's CPU time from 3.3 to 1.9 ms a query.

Below the quorum, the silos' links timed out while 2,000 requests waited. All were refused at once and retried at the other aggregators,
and 69 ended as `overloaded`; their timing points to a fair-share refusal that replaced `quorum_not_met`.
Overload at an aggregator that reports no progress no longer replaces it.
Skipping unhealthy aggregators after any refusal was rejected, because such an aggregator can still serve a fetch.

## Fourth version: one model

Three versions of repairs had left five places that refused, two routing modes, and a client whose logic read the clock, so that only
a running cluster could test it. 128 concurrent costly questions got no answers at all, and five aggregators sent each silo 155 batches a second.
The replacement is [rotation, one fair queue and one dispatcher](../docs/architecture.md#failover-and-overload), all sans-IO.

Cluster figures are single runs on a 32-core machine whose load average was 20 to 110 from other work. Only large differences mean anything.

### Who keeps the schedule

| Option | Verdict |
|---|---|
| Each aggregator sends only in its own slot | The batch rate is bounded by construction, but a request that is 1 ms late waits a whole rotation: 375 ms with 15 aggregators. Not built. |
| **Clients rotate, and each request says when its turn ends** | A late request costs one extra batch. Aggregators need no index and no common clock. |

At 400 queries/s, 3 aggregators sent 43 to 47 batches a second, and once 59 just after their start; 15 sent 48. With a restart and a pause every 6 s, 3 sent 47 to 56,
5 about 44 and 15 about 55. The likely causes are clients that send late, and clients that disagree about who is healthy.

### What the simulation found

The first version passed every cluster test, and failed 17 of 100 runs of `verification.routing`. Four of those were errors in its model of a short partition.

| Failure | Cause | Change |
|---|---|---|
| A light user was refused beside a colleague's 64-subject questions | The member saved up credit for the costly query that it had already selected | Credit goes to investigators one unit at a time |
| The same, more rarely | Twelve costly flows that start together are all paid for in one round, which lasts over a second | A new costly flow starts at a varying debt |
| A light user waited in the client's queue | 400 freed calls went to one of 15 aggregators in one turn | A turn takes 32 calls of a client |

A real cluster then refused a burst of 700 calls that it answers in 4 s: 512 at once exceeded the queue's 1.25 s. No fixed window
suits both a laptop and 120 machines, so both windows now follow latency. The first attempt made 19 of 120 runs fail, and these were wrong guesses:

- Freeing a call's slot once it had left the aggregator's queue, as before. With busy silos that admits ever more. Only `wait_for_all` does so now.
- Shrinking the window by one for each slow answer. Nothing was admitted for a whole round trip, so a light user was refused. It shrinks by a half.
- Letting one `overloaded` refusal start the client's shedding. It turned one refusal into that of half a burst.

3 of 120 runs still failed, at seeds 5 and 17, with 15 aggregators and a capacity of 50 to 100 questions a second: one call is wrongly refused, or refusals take
up to 3.3 s because a call waits in two queues.

### The remaining failures

The simulation had been loosened three times after failures, and all three are undone. A faulted aggregator's batches were delayed instead of lost
(now also `lost_batches`). Throughput was compared with 736 a second instead of 800. `outage` ran at 55 queries/s instead of 400;
the former is now `light_outage`, and only there is an outage required never to say `overloaded`.

| Failure | Cause | Change |
|---|---|---|
| Part of a burst was refused | One of 15 aggregators had a window of 2, but still got a turn's 32 calls | No aggregator's window is below 16 |
| Refusals after 3.2 s | A call's deadline started again when it left the client's queue | After an `overloaded`, it counts from the call, unless a burst is draining |
| With lost batches, 8 to 39 refusals in 4 of 20 runs | A fault under 0.6 s leaves the aggregator healthy, and its refusal at 2.5 s is too late for a retry | A request is hedged once a call that started 1.75 s later is answered |

These did not work. Of 80 `burst` and `costly` runs, 12 failed before them:

| Attempt | Failed runs |
|---|---|
| Spreading the retries over aggregators | 14 of 80 |
| That, and always counting the deadline from the call after an `overloaded` | 16 of 80 |
| Sending a backlog to the aggregator with the fewest of the client's calls | 38 of 120 with `overload`, at up to 146 batches a second |
| A client window that shrinks to 16 | 10 of the 32 with 15 aggregators |
| Limiting a turn to an aggregator's share of the client's window, with the minimum of 16 | 3 of the default 120, at up to 62 batches a second |

Seeds 0 to 19 now pass all 160 runs. **Seeds 20 to 59 fail 8 of 320:** three refusals at 3.1 to 3.5 s and twice two wrongful ones in `costly`,
88% and 89.5% of the capacity in `overload`, and one wrongful refusal in `lost_batches`.

### Collapse with many clients

`overload_service` (12 silos of 1,000 documents, a busy machine, one run each) spreads its load over about a hundred clients and many investigators.
No client's window filled, so all of it reached the aggregators, with retries and faster pings. Aggregators and coordinators used 3.0 of the service's
4 CPUs, and the silos 0.8. The simulation cannot show this, because its aggregators refuse for free.

Fair queueing refuses an investigator with few calls only when it is overwhelmed. A busy client that sees this now throttles itself: its window
drops to 4, nobody passes it, and it grows back with quick answers.

| Client | Service CPUs | Sustained; offered, a second | Answered, a second | Refusals with another code | Slowest refusal, s |
|---|---|---|---|---|---|
| Not throttled | 10 | 1,476; 4,428 | 28 | 87,866 | 3.1 |
| Not throttled | 4 | 1,054; 3,162 | 42 | 20,767 | 5.4 |
| Throttled | 4 | 1,054; 3,162 | 844 | 3,162 | 5.5 |
| Throttled | 4 | 753; 2,259 | 759 | 817 | 4.1 |
| Throttled, and shedding | 4 | 753; 2,259 | 787 | 401 of 35,150 | 6.5 |

The first two throttled runs hid a fault: their answers had a p99 of 39 and 50 s. Each gap between a client's rare answers looked like a failover,
so it did not shed its queue. In the last run, that p99 is 3.3 s and the median refusal takes 0.54 s. **The scenario still fails:** every refusal should say `overloaded` within 3 s.

### Overload on a cluster

8 silos of 300 documents and 3 replicas on 2 shared CPUs, open loop for 8 s. One investigator sends the load, and a colleague 5 short questions a second.

| Offered, a second | Answered, a second | Slowest refusal, s |
|---|---|---|
| 700; 1,000 short questions | 456; 434 | 0.9 |
| 2,100; 3,000 | 646; 571 | 1.0 |
| 70; 70; 100 of 64 subjects | 45; 56; 60 | 2.7 |
| 200; 200; 300 | 44; 49; 47 | 2.9 |

The colleague was never refused. The costly pairs kept 97%, 87% and 78%, within the spread of equal runs.

### The caller's own event loop

700 concurrent first calls parse their questions before the loop runs anything else. The client's timers then expired, and it reported that no coordinator
was reachable. Such a stall no longer counts toward a deadline. Excusing every stall was wrong: a load generator that got too little CPU time
then refused calls only after 23 s, so at most two in a row are excused. A pasted table of 2,900 numbers takes 80 ms to parse, so long questions are parsed on a thread.
With 2, 8, 32, 128 and 300 concurrent callers, 140, 163, 201, 168 and 200 such questions were answered in 20 s, and all of a colleague's.

### CPU time

24 silos of 1,000 long documents at 400 queries/s with 20% narratives, from 24 clients.

| Change | Aggregators; coordinators; clients, CPU ms a query |
|---|---|
| Every route of a busy client is pinged every 200 ms | 1.99; 0.44; 2.91 |
| Only a route with a late response, or all while one is degraded | 1.77; 0.34; 2.75 |

The aggregator's profile is flat: composing 35%, receiving 23%, saving 15%, sending batches 11%. Half of the client's time is the parser, a
seventh expands the answer, and a tenth sends the request. Composing for 120 silos takes 1.1 ms a query, half of it in the pattern model.
Slicing excerpts from a memoryview instead of an array looked like a third of it under `cProfile`, gained nothing in three alternating runs, and was dropped.
With 120 silos on a machine at load average 150, which answered only 292 of 400 queries/s, aggregators used 2.5 ms a query and the silos 62.
Expanding an answer of 120 silos with 55 citations takes 0.37 ms, and the workload's digest of it 0.07 ms.
