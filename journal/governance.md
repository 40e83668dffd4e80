# Governance for 120 members, and their networks

## Problem

An upgrade took three votes (approve, revoke, rotate) of 61 signature files each. A member could not stop answering an abusive member
without a vote. A proxy that intercepts TLS rejected silos' links, which are not TLS.

## Where proposals wait

| Option | Verdict |
|---|---|
| In the stores | Durable, but adds measured code, and cannot repair a policy when the enclaves are the problem |
| On a coordinator's disk | A coordinator has no writable directory, which is part of its confinement |
| **In the coordinators' memory** | Chosen. Each approval carries the ones before it to every coordinator, so a vote survives any restarts that are not simultaneous. |

The operator has no member key, so posting is unauthenticated. Evicting the proposal with the fewest approvals means that a flood can
displace only proposals that nobody has signed. In the test, 120 members change the quorum and rotate the key while each coordinator restarts
once; it took 23 s, including the cluster's start. The signature does not cover the approval share, so a hostile coordinator can corrupt
shares and stall a vote, as it can by dropping it. Files remain for that case.

## Retirement on a date

Two chained policies in one proposal would block every other change until the date. A map from measurement to time needs two lines in the
approval check, and each silo applies it by its own clock. It does not rotate the storage key, so vulnerable code still needs a revocation.

## WebSockets

An HTTP server in the enclave would add aiohttp to the image. The coordinator already terminates WebSockets, so it bridges a link's byte stream
to a configured enclave, and the enclave is unchanged. The cost is that such a silo's traffic passes through a coordinator; its CPU time was not
measured. Squid needs `http_upgrade_request_protocols websocket allow all`.
