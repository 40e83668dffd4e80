# Crashes must not cost the day

## Problem

A boot reserves a block of 5% of every limit in the ledger, and a crash forfeits it. After 20 crashes a silo answered nobody until midnight, although no question was asked, and it reported `ready`.
systemd restarts a silo every 2 s, so a crash loop took under a minute. A clock that is 90 s off had the same symptom.

## The block

A block's size is in the ledger, so it may depend only on public values. The number of the day's crashed boots is one. The figures are computed for a limit of 100,000.

| Block after n crashes | All forfeits | Block after 100 crashes |
|---|---|---|
| 5% (0.4.0) | Unbounded | Nothing is left |
| 5% × 0.9^n | 50% | 0, so every reply waits for the stores |
| 5% × (4 / (4 + n))² | 23% | 7 passages |
| **5% × (8 / (8 + n))²** | 43% | 27 passages |

The last keeps the largest late blocks among those that stay under half. Above half, an exhausted investigator would be reported as `quota_forfeited` instead of refused.
The floor of `top_k` passages now applies only to the day's first block: with it, 100 crashes took the whole minimum limit of 300. A block of 0 is safe, because each charge then enters the ledger before its reply leaves.

## Readiness

One function returns the state, a cause and the remedy, and status, `doctor`, `/healthz` and the metric all use it. It now also covers the clock, an inactive member, an expired policy, a forfeited limit and failing searches.

An independent check found two holes. A silo whose `trust/` could not be written stayed `ready` while every batch expired, so a failing top-up now counts, whatever its cause.
A removed member waited for "a majority of stores", which refuse its links, so membership is checked first.

The clock's difference used to come from the latest batch, so an idle silo never saw it and a corrected clock looked wrong until the next question. Each aggregator now sends its time when a link opens.
The silo keeps it against its monotonic clock, and uses the closest aggregator, so one operator's machine with a wrong clock marks no silo.

A `member_daily_limit` equal to the policy's minimum refused a whole member after 100 questions. Its minimum is now that of 20 investigators.
