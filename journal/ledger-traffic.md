# Ledgers must not delay saves

## Problem

Every silo sees every query, so whatever one query makes a silo write reaches each store 2,700 times at once. [The first large run](large-rosters.md) refused 46% of the
questions in the day's first 10 s. A silo appended each new investigator's name, and one top-up whenever any account passed half of its block. A lookup block is 25, so ten automated callers caused several waves a second.

The floor is one request for each silo and lease interval: 200 a second at each store.

## Requests and bytes

`experiments/ledger_traffic.py` runs the production `Quota` of 8 silos in simulated time, at 1,000 queries/s with 30,000 investigators, and scales to 2,700. It assumes that a fifth of the automated queries cost a lookup.
Its schedule of periodic requests is a model of the silo's. No reply waited in any row.

| At each store, per second | First 60 s: requests | MB | First 900 s: requests | MB | Ticks of 18,000 in which all silos append |
|---|---|---|---|---|---|
| 0.4.0 | 13,050 | 26.9 | 10,388 | 5.8 | 3,196 |
| All changes but the periodic review | 1,912 | 1.8 | 638 | 1.5 | 0 |
| All but the jitter | 1,688 | 1.4 | 526 | 0.7 | 1 |
| **All** | 1,783 | 1.4 | 548 | 0.7 | 0 |

- **A top-up takes every account that will soon be due**, by its rate since the last review. With the bulk share below, that is nearly the whole gain.
- **The periodic append reviews the accounts too**, and opens the next day. It also carries the log's anchors and new names, and the lease's fence read serves the repair check: two requests in place of four.
- **Jitter gains nothing here, and costs 4 to 6%.** A boot's accounts are due at its own 55 to 75% of a block. The reviews' random phases already separate the silos. It stays for a burst that is faster than the review.
- **Names.** The stores take 1.5M a day from all silos together, so a roster of 120 is unchanged. Further names, and a clean stop's counts for that many accounts, go to a local log. No limit depends on either.
  Dropping names altogether would have weakened `usage` for small rosters, at no gain.
- **The aggregators' names.** Each aggregator sent 256 KiB to every crashed silo: by calculation 4 GB when 675 return to 24. Above 600 members, a silo now asks only if its disk lacks records that the stores have.
- **Old days.** A day's reservations reach 330 KB in a silo after two simulated hours, and a boot read and rewrote nine days of them. It now keeps earlier days only until they hold 4,096 accounts.

Rejected without building:

| Option | Why not |
|---|---|
| Blocks that grow with an account's rate | A crash would forfeit more than 5% |
| Renew every account that has used an eighth of its block | Most investigators pass that in a day, so the ledger would again list them all |
| Separate store groups | One group carries the load below with 0.4 core a store |

## The bulk share

Bulk queries also charge an account `MEMBER*`, whose limit is half of the member's. Two separate limits would have doubled what a member can guess or receive, against its configured limit. Two fixed halves would have halved what investigators get today.
An account's search of masked values needs over half of the member's lookups to remain, so bulk lookups alone would have turned it off for investigators. That rule now uses the limit less what bulk queries spent.

The quota takes 20 to 40 µs for a batch of 10, and 45 to 90 for one of 64, with 30,000 investigators. That is 1 to 2% of a small silo's time for a query, so it was left alone.

## An independent test

**A restart made the appends depend on hits.** To start faster, a boot created only the accounts with a charge. Every other investigator's next query then appended a name, so a store's host could tell at which silos
that investigator had had a hit. A boot now creates every account with a top-up or a final count, which takes 0.16 s of CPU time for 30,000, and 0.44 s after ten such boots. The old schedule tests compared single boots;
`test_bookkeeping.py` now compares the sizes of all appends of six boots on two disks, with and without hits.

A second crash before the first upkeep lost the names that the first boot had recovered from the release log, in a roster too large to ask the aggregators. They now go to the local log at once.

The two weaker promises were kept. A clean stop that counts as a crash on another disk only lowers what is released, by under 43% a day, and replicating 30,000 final counts from every silo would be gigabytes at each store.
Fewer retained days matter only if the silo's and the aggregators' clocks all go back by two days, and the same clocks could get a new limit by going forward.

## The stores

`benchmarks.store_roster` now has 24 roots that save 2,000 answers/s of 12.5 KB, 2,700 links with their upkeep, and ledgers of 50 KB. The machine's load average was 15 to 40, and its disk was shared. Cells list single runs with one store.

| A save's p99, ms | Before | Links tick in steps of 128 | Handshakes also share the loop |
|---|---|---|---|
| Upkeep only | 25 | 16 | |
| 675 silos restart at once | 130 | 229 | 42, 50 |

The first guess was the ledger's requests, but the queue already bounds those. A log of every stall over 15 ms showed two others. Each second, the links' tick took 20 to 50 ms, at the same instant in every process.
And 675 handshakes ran back to back, for up to 176 ms. Both fixes apply to aggregators too. What remains is the disk, a snapshot's 20 ms every 64 MiB, and a full garbage collection of 40 ms.

With three stores, before those two fixes, p99 was 38 ms at rest, 142 during the restart, 69 with a store down, and 280 when it returned with the 675. It was ready after 10 s.
Two runs after them, at a load average of 38 to 73, had 30 and 19 ms at rest, 79 and 22 with a store down, and **1,250 and 509 at its return**. The second had 82 during the restart, and 925 in a wave of 50 KB from every silo.
Other work shared the stores' cores, and those tails were not traced. No save failed.
A fence read returns only the heads that changed, so it needed no change.

**Cold start.** All 2,700 ledgers were open after 6 to 17 s, also with heads of 350 KB. One run with three stores took 53 s, in which the stores were half idle. Each generator process then played 900 silos, and with 450 it took 10 s, so the generator is the likely cause.

A store verifies its whole log before it votes. Leaving the hash links, whose breaks are only counted, to the periodic scrub took 1.5 GB from 3.6 s to 2.3, 2.7 and 3.1. The checksum alone would take 0.35 s, and the rest is Python for each record.
Archives keep the log under 4 GiB. **Without them, 60 s are reached after about half an hour at 1,000 answers/s** (extrapolated). Voting before the answers are verified would remove that, but the design forbids it.
With archives and a log of 1 GB, a store used 0.6 to 0.7 core, and p99 was 90 ms at rest and 395 during the restart, before the two fixes.

## The day's first seconds

A traced run of 12 silos under the national mix had no top-up beside the periodic ones, and still a p99 of 530 ms in its first 5 s. The first name with an accent made every silo import `ftfy` on its event loop, for 0.1 s of CPU time each. A silo now loads it at its start.
