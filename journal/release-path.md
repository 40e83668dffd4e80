# Threads or the event loop

## Problem

With 120 small silos on one machine, per-batch overhead is paid 120 times. The budget for everything but the
search and the link was 250 µs a batch plus 10 µs a query. A large silo searches for tens of milliseconds,
which must not block the event loop or the next batch.

## Figures

`experiments/release_path.py`: the production path over a canned reply, 120 processes at 25 batches/s on 6 cores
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
