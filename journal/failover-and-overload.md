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
