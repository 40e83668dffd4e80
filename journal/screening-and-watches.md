# Screening and watches

## One round

Release 0.2.0 asked again for each hit that had no citation. Those questions held only hits, so every silo learned which subjects had
matched. [Finding references](query-formats.md#a-reference-for-every-held-subject) removed the need. The cost is that an uncited hit has no month.

Two other ideas would have leaked in the same way, and were not built: halving a group after a limit refusal, and fetching a watch's next page.
Group sizes instead follow the policy's `minimum_daily_limit`, which is public.

A missed member cannot be asked alone, because an answer needs a quorum. A repeat therefore sends the missed subjects to all. It is
explicit: if the same command reused a finished run's answers, a nightly job would silently report old results.

## Reading a list

The old reader had its own headings, which allowed a `number` suffix on each, so `Customer Number` was a name. The shared table of labels
fixed that, but it matches a heading's last words, and so do `Boost Mobile`, `Acme Savings` and the surname `Pan`. A later header must therefore
have only known words in every searched column.

A column of telephones under an unknown heading could be searched by its content. It could also be the analysts' own, so it is rejected and not sent.
An unclear birth date is reduced to its year or dropped, because a wrong one excludes the person's records. So is `1900-01-01`.

## Pacing

`benchmarks.main_job.run --silo-count 8 --client-count 16 --screen names`: 10,000 names, and 40,000 documents. All processes shared 4 CPUs of a
busy machine, whose load average was 19 to 108. At 400 queries/s the load and the screening used 3.1 of those CPUs, so the ratios are very noisy.

| Sender | Other queries/s | Seconds | Other investigators' p99, during ÷ outside |
|---|---|---|---|
| Two queries at a time, as in 0.2.0 | 400 | 36.6, 34.9, 28.5 | 1.82, 3.19, 2.66 |
| A sleep of 40 ms after each; the last three alternate with the row above | 400 | 28.0, 28.9, 31.0, 29.4 | 1.04, 2.38, 1.29, 0.63 |
| **One each 40 ms, without drift** | 400 | 30.0, 27.5 | 2.46, 1.94 |
| The same | 200 | 27.0, 27.2, 27.0 | 0.94, 1.46, 0.93 |
| 10,000 accounts, with the sleep | 400 | 9.6 | 3.15 |

The rate is about the lowest that meets 30 s: 625 queries take 25 s. Without other load, the list cost each silo 1.0 CPU seconds, the three replicas 9.2
and the command 4.9. Unlike two at a time, a fixed rate does not slow down with the round-trip time.

The first version kept up to 32 queries in flight for any list. With slow stores, the refusal for the lookup limit came after two further
queries had left, in 5 of 24 runs. Queries with lookups now go one at a time.

## Watches

A watch compared each member's three newest records with those that it had seen. A retraction, or a first answer that was ranked by a
pattern, exposed old records as new, and a back-dated import never showed. Silos now filter by arrival, on their own clocks, which may be 60 s off.

| Filter | Judgment |
|---|---|
| From the last check | A slow clock loses up to a minute of arrivals at each check. |
| From 60 s earlier, without known references | An uncited record of that minute is reported later. Finding references differ between answers, so they cannot identify it. |
| From the last reply of the longest-missed member | One absent member widens the window for all, without limit. |
| **Both of the first two, from each member's own last reply** | Built. A new record is charged twice. |

The overlap's citations count only if no answer within it was truncated at that member. Otherwise only a higher record count is evidence, and
the watch says that there are more. What remains uncertain is an arrival within the clock error of a truncated answer, which had itself shown that
there were more. `tests/gateway/test_watch_model.py` checks this with clocks 55 s fast and slow, outages and retractions.

## The console

A late reply rebuilt the answer, because elements were reused only by index. They are now reused by key, and one function restores the focus after any
render. Holding the first visible element in place failed twice: the end of the wait changed a notice's height before the measurement, and a
new card appeared between that element and the one in use. The focused element is now the anchor.
