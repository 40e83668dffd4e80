# Bounding what an unauthenticated party can cause

## Listeners

With 1,024 descriptors, 1,100 silent connections to each coordinator stopped all questions for good: aiohttp has no timeout before the first request. An
enclave's timeout restarted at every byte. Refusing connections at a limit would let the first to arrive keep the rest out, so a full
pool closes its least recently active connection, and only a complete request counts as activity. Attested links leave the pool.

## Key creation

A key for 120 members takes 0.3 s of an aggregator, and anyone who reaches it can ask. The operator has no key to authenticate with.
A token would have to reach every enclave and coordinator, and a member's signature would add a step before each proposal. So the work is
bounded instead. The current roster's key is made once for each policy and cached. Other rosters may add 200 members and take 5% of the
time. A flood can therefore delay a roster change, but not the rotation after revoked code.

## Addresses

A silo connected to whatever a coordinator listed, inside the bank too. Rejecting private ranges fails for a consortium on a private
network, and an address in the evidence would be the host's own claim. The members now sign the list. Stored policies have none, so
without one an address must be public or in a coordinator's subnet, and the silo connects to the resolved address that it checked.

## Proxy logins

Every dialer retried a rejected password by itself, 211 times in 10 s, which locks an account. A process now tests the login with one
connection at a time and shares one backoff: 20 concurrent connections send 1 login, and an hour has 9.

## Long chains

With 120 members and 600 versions, five years of renewals:

| | Whole chain | Now |
|---|---|---|
| Largest message, as JSON | 47 MB, over the 32 MiB limit | 1.5 MB |
| Policies in a receipt, with no roster change | 47 MB | 0.12 MB |
| CPU to verify a client's cached chain | 4.0 s | 0.4 s |

A receipt without policies could not be checked by an outsider, and a Merkle tree over versions would not prove who may sign. A proof
with only the policies that change the signers is as strong as the chain, because a majority of any former roster could already fork it
for a verifier that knows nothing newer. The first draft let that majority sign version 1,000 and so outrank the verifier's own chain.
A version beyond the known chain must now come from its newest roster. A receipt still grows by one policy for each roster change,
and enclaves and silos still verify every signature when they start.
