# One attested link for every connection

## Problem

A replica restart makes 120 silos verify new evidence at once. Hardware quotes are serial and can take
250 ms, and replies arrive at 48,000 a second at the target load.

## Options

Costs come from prototypes: AES-GCM 1.4 µs per 1.5 KB, HPKE open 85 µs, Ed25519 verification 107 µs, a Nitro
document 3 to 4.5 ms. Only the last option was built.

| Option | Cost | Why not |
|---|---|---|
| A quote per silo, over the silo's nonce | 120 × 250 ms = 30 s per restart | Too slow. A fresh key per boot gives the same freshness, since only a live enclave can use it. |
| HPKE per reply | 48,000 × 85 µs = 4 cores | Public-key work on the query path |
| One passage key for the cluster | No handshakes | A successor could read a dead replica's traffic, which breaks P6 |
| TLS with evidence in the certificate | 1.2 ms a query at batches of 8, against 0.45 ms for plain TCP | Policy exchange and renewal would still need their own protocol |
| **One quote per boot, one HPKE key release per silo** | One quote, and about 5 ms per silo, in parallel | |

## What the handshake carries

Policies travel in the handshake, before either side verifies the other. That removed a start-up cycle: new
enclave code boots with any old policy file and learns from its first peer that it is approved. Renewal repeats
the four messages inside the session, and the frame kind marks where each direction changes keys, so no second
connection is needed.

Pushing each new policy down every link would send about 60 KB twice over 720 links. Links announce the version
and the side that is behind asks.

## What went wrong

- uvloop closes the socket of a connect that is cancelled after `connection_made`, and never calls
  `connection_lost`. A process that was paused for 3 s kept a dead link whose every send raised. The first
  diagnosis, a TCP reset, was wrong: its test did not reproduce the fault.
- With announce-then-ask, a share request overtook the policy that contained the share, and genesis hung.
- Timeouts count timer ticks and not seconds. With seconds, a resumed process would close all its links before
  reading the heartbeats that wait in its sockets.

## Ephemeral keys

The session key was first encrypted to the attested boot key, so one later dump of that key opened every link recorded since the
boot (RFC 9180, 9.7.4). The offer's nonce is now an ephemeral public key that the boot key signs. It needs no further message or quote,
and a boot has no encryption key at all. Replayed evidence now fails before any key is sent.
