# A small silo's CPU time for each batch

## Problem

With 120 small silos on one machine, per-batch overhead is paid 120 times. The budget for everything but the
search and the link was 250 µs a batch plus 10 µs a query. A large silo searches for tens of milliseconds,
which must not block the event loop or the next batch.

## Figures

`experiments/release_path.py` (at `28f1b5c`): the production path over a canned reply, 120 processes at 25 batches/s on 6 cores
of a 32-core VM. Other jobs held its load average at 70 to 120, so trust the differences more than the values.
CPU µs per batch, three alternating runs:

| Design | 8 queries | 64 queries |
|---|---|---|
| Worker thread | 1,026, 924, 1,154 | 1,404, 1,289, 904 |
| Event loop | 758, 828, 924 | 1,092, 947, 764 |
| Event loop, no release log | 433, 379, 507 | 699, 704, 631 |
| The harness alone, included above | 183, 187, 241 | 243, 228, 186 |
| Budget | 330 | 890 |

An earlier run at a load average of about 40 gave 829 to 933 against 633 to 709 for the first two rows at 8 queries.

The first guess was that a thread hand-off costs under 100 µs and that one code path was worth it. It costs
about 220 µs. The likely cause is that each process wakes with cold caches; that was not profiled. A query adds only
about 4 µs, so the limit check stayed a plain loop.

Net of the harness, the event loop takes 580 to 850 µs at 64 queries, within budget. It takes 580 to 680 µs at 8,
about twice the budget. Without the durable log it would be 190 to 270 µs.

## Decision

Both designs are in the product, and `InlineBudget` chooses for each batch. A batch runs on the event loop if the
index and the plans are small, the last batch took under 20 ms, and such batches have used under half of the
loop's time. A slow disk therefore blocks the loop once, and threads then share its writes.

Eight worker threads run the other batches, so the kernel shares the CPUs between a costly batch and the next.
They take the newest batch first and a full queue drops the oldest. After a pause, that answers current queries
at once and not after the backlog.

A batch that waited in the socket during a pause looks fresh, because its timeout counts from receipt. Its
timestamp cannot settle that alone, since clocks may differ by 60 s. The silo subtracts the apparent age only up
to the length of a gap in its own timer.

A backlog [no longer moves to threads](slow-silos.md#a-backlog-is-served-in-groups), and [larger batches](silo-columns.md) run on the event loop.

## The whole process

`benchmarks.silo_load` measures real silos, with their links and background tasks. 48 silos of 10,000 documents shared 4 CPUs of
a busy machine, at 20 batches/s of four-term queries that all hit. Half ran each version at the same time, because runs a minute
apart differed by up to 2x. CPU µs a batch, three runs:

| Queries in a batch | Before | One buffer for the kernels |
|---|---|---|
| 1 | 706, 820, 775 | 631, 720, 674 |
| 16 | 957, 1,085, 1,028 | 835, 940, 877 |
| 64 | 1,773, 1,737, 1,717 | 1,584, 1,595, 1,536 |

That is about 0.65 ms a batch plus 14 µs a query, against a goal of 0.25 ms plus 15 µs. The kernels now find a batch's fields in one
buffer, so Python builds no numpy views, and the release path slices bytes. numpy and numba's dispatcher fell from 5.3% of the
samples to 1.1%. The same change prefetches dictionary entries and texts across the batch, and updates each account once; those
parts were not timed apart. Pruning by postings ([silo-latency](silo-latency.md)) costs these silos 1 to 3%.

No part of the rest is large. CPU µs of a batch of 32, in a run whose timers added their own cost:

| Part | µs |
|---|---|
| Search kernels; their Python | 296; 62 |
| The release log's write; its Python | 95; 60 |
| Admission, with many new accounts; charge and record | 123; 82 |
| Decrypt; decode; encrypt and send | 79; 63; 99 |
| Directory polls, fence checks and timers, measured at 0.5 batches/s | About 1,500 a second |

The write cost 270 µs while other jobs used the disk. Each step runs once per wake-up, from cold caches, so fewer batches are
worth more than any further change here.

| Tried and not kept | Result |
|---|---|
| Huge pages for the whole segment | 1,236 against 1,226 µs. Half of it already had them. |
| Huge pages for the heap, by `MADV_COLLAPSE` | 1,202 and 1,203 against 1,304 and 1,303 µs, but 26 MB more private memory for each silo |
| An inline budget of 100 ms and 80% | No difference in nine runs. A third of the batches had moved to threads in an earlier one, with a slow disk. |
| Polling the directory every 15 s | Not built. A new aggregator would reach its quorum, and answer, 5 s before the last silos found it. |
