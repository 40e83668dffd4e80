# Client sessions

## Problem

Each request was signed with Ed25519 and encrypted with HPKE. In a profile, opening and verifying it took 16% of an
aggregator's wall time, and one aggregator reached 500 of the 800 queries/s that it should. A gateway sends thousands of
requests under one credential to one enclave boot, so nearly all of that work proved the same fact again.

## Options

Microseconds per request, in three runs of 1,000 on one core:

| Option | Client | Aggregator | Cost |
|---|---|---|---|
| Sign and HPKE-encrypt every request | 191, 191, 190 | 249, 247, 247 | |
| **A session header that every request repeats** | 7.8, 7.9, 7.9 | 7.4, 7.1, 7.3 | A request grows from 2.1 to 3.2 KB |
| The link handshake, through the relay | Not built | | One more round trip for `fedanswer ask`. Its counter nonces end the session when a coordinator drops or reorders one message. |
| Several requests under one signature | Not built | | Delays requests, and gains little over 120 gateways |

The header is the HPKE ciphertext of the credential and a signed grant: the enclave's key, a random session key and a time.
The aggregator keeps the last 8,192 headers in an LRU cache. A miss only repeats the public-key operations, so
there is no session to establish, lose or resume, and a one-off command costs what it did.

## What changes in the threat model

- A stolen session key acts for its credential at one enclave boot for at most 10 minutes, plus the allowed clock skew. It lives
  beside the credential's private key, and in the enclave.
- The host can link the requests of one session. It could already link them by their connection.
- Responses still use a fresh key per request. Its digest replaces the signature in the replay filter.
- Only signatures are cached, and a new policy clears them. Expiry, revocation and suspension are checked for every request.

Signing one Merkle root per batch, and not each receipt, was considered too. Signing is 3% of the aggregator's time, which does not
pay for a second receipt format.

## Ephemeral request keys

A header that is encrypted to the boot key stays readable for the whole boot. A key for each session would need the handshake and
the state that this design avoids. So an aggregator has one signed request key for all clients, in the status that they already fetch.
It is replaced after 300 s and dropped after 600 s, together with the cached sessions. Clients verify again every 60 s, down from 600,
so none holds a dropped key.
