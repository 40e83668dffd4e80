# Links that carry no batch

## Problem

Every silo keeps a link to every enclave: about 150,000 at 2,700 members and 55 aggregators. On separate machines an idle aggregator used 14% of a core, a store 12%, and each machine's tunnel 0.75 core.
A failure cost more than the rest, because its messages were multiplied by silos and by aggregators.

The floor is one frame each way for a link and heartbeat interval. A silo that had links only to its two leaves would lower that 25-fold.

## Replicas without a store

With 15 machines, 15 stores got every save, and used 9.7 cores. The only rule that tied an aggregator to a store was the check of its slot against `store_slot_count`. An aggregator's slot is no vote: it only keeps a silo's two leaves apart.
So that check now applies to stores alone, and the policy's format is unchanged. At 1,000 queries/s, 11 stores used 5.8 cores, and three 1.6, in runs that also differed in other changes.

## Fewer links, or cheaper ones

| Option | Result |
|---|---|
| Links to two leaves, which relay each root's evidence | Not built. Shares, challenges, revocations, saved ranges and a root's knowledge of who is connected all use the direct link, so each would need a relay through processes that the host can stop. |
| **Keep the mesh, and remove what is multiplied** | Below. At rest, 3.5% of a core remain for an aggregator and 0.08% for a silo. |
| Heartbeats every 50 s | Not built. By calculation it saves 2% of a machine, but a rebooted aggregator would wait that long for its silos. |

## Changes

Frames are an aggregator's, by calculation for 2,700 members and 55 aggregators.

| Cause | Change | Before | After |
|---|---|---|---|
| A review of every link each second took 16 ms | An enclave reviews a member's link every 3 s. Expiry is also checked for each frame, and approval at each policy change. | 2,700 reviews/s | 900 |
| Heartbeats every 9 s | Every 21 s, with a timeout of 37 s for 30 | 600 frames/s | 256 |
| A root's saved ranges reached a silo every 10.5 s, just after its heartbeat | Every 17 s, just before it. An audit samples 16 silos for 8, which keeps its blind spot. | 256 more frames/s | 32 more |
| Each silo sent all aggregators the keys of its verified roots, whenever one died or returned | It sends the verified measurements, which change only at an upgrade or a veto | 2,700 frames of 1.9 KB for each change, and new routes at every root | None |
| A returning aggregator asked all peers for the storage key, and each challenged all silos | It asks one more peer each second | 5,400 frames at each of 54 | At one |
| The review of lost answers adopted every running root's newest saves, and sent them to all silos. Over 32 streams reset its interval to 1 s. | It skips a stream with a range of the last minute | 2,700 frames and 64 store reads, up to each second | None |
| One aggregator exchanges all envelopes | One for each silo every 10.8 s, for 2.7 | 2,000 frames/s | 500 |
| Links that opened together renewed together | At a random 5 to 10 minutes | 2,700 handshakes at once | 9 a second |
| Full garbage collections took 20 to 57 ms | The survivors of one over 4 ms are frozen, for up to 10 minutes | | [Measured at a store](store-tails.md) |
| With any link closed, a silo polled the directory every 3 s | Only once half of a role's links are closed | 900 requests/s at the coordinators | 170 |

The envelopes' change has a price: at 2,700 members, a follow-up message takes about 11 s, and its acknowledgment two minutes.

**P6 with measurements.** The promise is about code. A silo still refuses each section whose root it has no open link to, and a leaf's check covers only a veto that follows the search.
A root whose link has closed at the silo's end alone now gets `policy_mismatch` from that silo until its own end times out, where it got `disconnected`.

## Measurement

`python -m benchmarks.national.idle_links --aggregator-replica-count 1 --aggregator-count 2 --replay-process-count 3 --duration-s 42` has 8 aggregators, 3 stores, 2 real silos and 2,698 replayed ones.
It ran on 4 cores of a busy machine, alternately at `93794806` and `424ecda9`. The third run of the latter stalled in the benchmark, which took a warning about disk space for a store that was not ready; that was inferred from the next run.

| Percent of a core | Before | After |
|---|---|---|
| An aggregator at rest | 6.2, 6.6, 5.6 | 3.6, 3.3 |
| A store at rest, with leases | 8.0, 8.7, 7.5 | 6.1, 5.7 |
| A silo at rest, with 11 links | 0.12, 0.12, 0.11 | 0.08, 0.07 |
| A surviving aggregator, while a replica restarts | 8.6, 9.2, 8.3 | 4.5, 4.4 |

These include the coordinators' pings and status requests, which changed too. They have no saved ranges, and the changes were not measured apart.

The first guess for a returning silo was its 58 handshakes. A profile showed 3 ms for each, against 2 s for its imports and kernels. An enclave spends 1 ms on one, so a returning aggregator needs 3 s of CPU time for all silos.
