# Revocations, vetoes and time without the host

## Problem

Revocations reach an aggregator from silos, and a question needs a quorum of them. A fetch needed none. An aggregator with no
silo link served a revoked investigator, under any old policy and any clock that its host chose. It also sent the storage key to any
approved image, whoever had vetoed it.

## Fetches

| Option | Why not |
|---|---|
| Require open links, or recent heartbeats | The host delays frames and stops the clock that would time them out |
| A lease that a quorum signs | It expires by the same clock |
| Challenge a quorum for each fetch | 240 messages at 120 members, and saved answers are unreadable whenever the quorum is lost |
| **Challenge the reader's own silo, and otherwise a quorum** | |

A member's silo is the authority on its credentials, and a fetch returns only that member's answers. The price is that a removed
member and the operator together can keep fetching that member's answers. Each silo has at most one challenge outstanding, so 100
concurrent fetches need two, and a paused silo accumulates none.

Median fetch in ms, with three one-document silos on loopback and a shared 32-core machine, in alternating runs:

| | Own silo running, 500 fetches | Own silo stopped, 30 fetches |
|---|---|---|
| `28f1b5c` | 2.8, 3.4, 3.6 | 2.7, 3.6, 4.4 |
| With the challenge | 3.4, 4.4, 4.4 | 105, 106, 105 |

Between machines, a fetch gains one round trip to the silo. The quorum is polled every 100 ms, which bounds the broadcasts.

For a question, the batch is the challenge. That was not enough by itself: a host could set the clock back for the credential check
and forward again for the batch. So every answer leaves through one responder, which checks the credential again at the
latest time that silos have confirmed.

## Keys from a peer

Deleting the transfer was the simplest fix. But with a quorum below a majority, a rolling restart while silos are down would then
stop the service. Sending vetoes to aggregators fails as revocations did, because the host can withhold them. A peer now
sends keys only to its own measurement, after a quorum's confirmation, so no other code gets them without members' shares.

## Vetoes and profiles

An aggregator cannot be trusted to report a veto of itself. Requiring an endorsement from the member's silo would stop its
investigators whenever that silo is down. So a profile carries the signed list of its issue date, and silos publish newer lists
through coordinators. A hostile coordinator can withhold one, but cannot forge one or go back before the profile's.

## Receipts

A platform's key can sign evidence with any date, and a forger omits the policy that removed it. No receipt can show this by itself,
so `verify` compares the platform with the newest policy that it can obtain. The same rule for revoked code would invalidate all
receipts at every upgrade, so that is only reported.

## Counters

`silo_refusals_total` named the silo whose limit was reached, which is the one with hits. Removing it was not enough, since
`silo_missed_total` counted `quota_forfeited`, which also follows from hits. It now counts a list of outcomes, so a new one is private by default.
