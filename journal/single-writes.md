# The latency of single retractions and imports

## Problem

With 120 silos at 400 queries/s, release 0.4.0 measured a p99 of 324 ms for a retraction and 487 for a single import. The targets are 100 and 200.

Both take a few milliseconds of CPU time, and the floor is one durable write at the stores. Timers around each step showed that the tail is the number of syncs in series, times the worst sync of a disk that 120 silos share.

| Step | Before | After |
|---|---|---|
| The high-water mark, in every append | A temporary file, two syncs and a rename | One sector overwritten in place, as PostgreSQL does with its control file |
| A retraction's catalog commit | Synced, under the store's lock | Not synced: each start applies the ledger's retractions |
| A single import's ledger appends | Two in series, for its batch and its source's time | One |
| A segment of up to 16 documents | Rewritten at a deletion: 0.8 merges for each import | Left to the next merge: 0.1 |
| A short list in `AsyncSiloAdmin` | A stream, with a queue and a timer thread | A list |
| A forked silo's first import | Loads 20 kernels, for 0.6 s | The fork server has them. A silo that starts by itself still loads them. |

Rows 2 to 5 were measured together. On one silo, an import's median fell from 32 to 22 ms, and the silo's CPU time for an import and a retraction from 21.6 to 18.8 ms.

A later step took a silo's CPU time for an import from 10.8, 10.0 and 11.5 ms to 9.1, 9.9 and 9.1 (alternating runs of 150 calls, 5 ms apart). Each import had started a thread, which mapped every workspace again, and many lookups ran numpy on empty arrays.
The same lookups did not change a retraction: 5.7, 5.4 and 4.9 ms against 5.2, 5.8 and 4.7. It runs on cold caches, in several threads: the interpreter has 55% of the samples, the kernel 19% and numpy 7%. No step is above a fifth, so only fewer layers would cut it.
A deletion now also subtracts from a segment's counts by source, where the next import had counted the whole segment again.

## With 120 silos

`benchmarks.main_job.run --document-count 500 --duration-s 35 --faults`, alternately, on 32 cores with a load average of 50 to 96 from other work:

| p99 at the caller, ms | 0.4.0 | Now |
|---|---|---|
| Retraction | 69, 101, 193 | 321, 86, 90 |
| Single import | 68, 71, 179 | 360, 88, 107 |

**These runs cannot show a gain**, because the other work decides them. In a traced run, 18 of 21 windows of 2 s had a p99 of 22 to 40 ms for retractions and 28 to 57 for imports, inside the silo.
In the other three, syncs took up to 120 ms, and no design with a durable write meets 100 ms then.

0.4.0 did not reproduce its 324 ms either. The load generator now spreads its writes over several processes, [since one collapsed](workload.md), so that figure may have been mostly the generator's.

The scenario `race_retractions` measured 358 ms in 0.4.0. One run now had 87 ms with 500 documents a silo. One with its default of 10,000 had **109 ms, and so still fails**, at a load average of 60 in which the questions' p99 was 840 ms.

What remains is flat. An import spends 3.6 ms of CPU time building its segment, 1.5 planning and 1.2 committing, all in fixed costs of numpy calls. A store holds a member's request for up to 8 ms, to share a sync.
